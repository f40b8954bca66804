# H2820: two stale backups cost a second amendment

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, as a lead, and by seed 10679 of the simulator under the newest rules.

**How it showed.** A `recover` seated two copies that then froze. The shard stopped again, beside a sound member.

**Cause.** A stale copy was shown as frozen only once it had a seat, or two members were full. And the advice named home servers, whatever they held.

**Fix.** One full member is enough for a copy that has tried in vain to be shown as frozen, so [it is discarded first](bug-h2640-advice-that-loops.md).
While it still tries, nothing is advised. A `recover` with a base names at most one server whose copy may freeze, if there are others.

**Cost.** If a rogue says that it is full, a last copy can be shown as frozen. It is backed up before it is discarded, and is a base once the rogue is named with `--gone`.

**Tests.** `TestTwoStaleBackupsBesideASurvivorCostOneAmendment` and `TestTwoStaleBackupsBesideANewOneCostOneAmendment`.
