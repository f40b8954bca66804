# L2740: a `recover` emptied shards whose surviving member was back, and was supplying

> **Current.** Fixed. The mend below has since given way to [one rule](../one-rule-for-disks.md).

**Found by** an independent, model-run test of the operator's tools, at e2e232e6. It is a rest of [L197](bug-l197-an-abandoned-recover.md).

**How it showed.** One member returned with its disk while a `recover` with an empty base waited. Four of 11 shards began empty all the same, and with default settings 61 of 86.

**Cause.** The first named server held back only for six seconds after each shard's last records. Its shards share one pool of fetches, so most were still waiting their turn.

**Fix.** No named server signs while a member says that it has its disk, the records, and more than the base. If that falls silent, it is awaited for a lease more, and at least a minute.
The first server also signs nothing while it has a receipt beyond the base, and a source is left to ask. And a member that is heard gets three seconds for its first report.

**Cost.** A rogue member can hold a restore up by saying so, until the firms evict it. `status` says that. No time-out can tell it from an honest one on a narrow link.

**Tests.** `TestNoEraBeginsBesideAMemberThatHasMore` and `TestAMemberThatHoldsARestoreUpCanBeEvicted`.
