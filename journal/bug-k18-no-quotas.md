# K18: no quotas

> **Current.** Fixed under rules 4. A client that may write is bounded only by a quota.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** Any client can fill the disks, even one with no rights.

**Cause.** Nothing counted a firm's bytes, and a session stays for ever, even if its write was denied.

**Fix.** Under rules 4 and the term `quota-mib`, a shard counts each firm's records, unexpired versions and values, and sessions (`reference/quota.go`). Beyond the quota, puts and adds are denied like any other forbidden write, so no format changes, and a repeat still gets its outcome.
A denial must be remembered to be final. So with or without a quota, a client may [begin only 256 sessions](bug-h2620-quota-unseats-leaders.md) on a shard with one. They take up to 8 MiB.

| Other option | Why not |
|---|---|
| A default | One that protects small disks would deny the payments of a large union's busy account |
| A pace for each firm | It needs no rules, but only slows the filling |
| Writes with a signed expiry, so that sessions can be forgotten | It changes every request and version, and rests "at most once" on clocks |

**Cost.** With a quota, one more item of the state for each firm and shard, which every write changes.

**Left.** With no quota, a client that may write can fill the disks. What was kept before the quota does not count, nor do memos and ledgers. No command shows how much a firm has used.

**Tests.** `TestAFirmThatHasUsedItsQuotaAddsNothing`, `TestFutileWritesLeaveOnlySoMuch`, `TestAFirmIsToldThatItMayHaveUsedItsQuota`. `TestDeniedWritesLeaveNothingForEver` is marked.
