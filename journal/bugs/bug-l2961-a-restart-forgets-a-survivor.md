# L2961: after a restart, a `recover` no longer waited for its survivor

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, at 04bf970e. It is a rest of [L2740](bug-l2740-a-lone-member-overrun.md).

**How it showed.** A full member held up an empty `recover`. All servers were restarted, that one ten seconds late, and 5 of 11 shards began empty.

**Cause.** The named servers knew only in memory whom they awaited.

**Fix.** They keep that in a row of its own, which 13fd760d ignores. After a restart each such server gets its whole time again: a lease, and at least a minute.
To give that time to every silent member after any restart needs no row, but would delay true disasters by ten minutes.

**Limit.** A survivor that stays silent for longer is given up, as the firms have signed.

**Test.** `TestARestoreStillWaitsForASurvivorAfterAPowerCut`.
