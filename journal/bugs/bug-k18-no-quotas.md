# K18: no quotas

> **Current.** Fixed under rules 4. A client that may write is bounded only by a quota.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** Any client can fill the disks, even one with no rights.

**Cause.** Nothing counted a firm's bytes, and a session stays for ever, even if its write was denied.

**Fix.** Under rules 4 and the term `quota-mib`, a shard counts each firm's records, unexpired versions and values, and sessions (`reference/quota.go`). Beyond the quota, puts and adds are denied like any other forbidden write, so no format changes, and a repeat still gets its outcome.
A denial must be remembered to be final. So with or without a quota, a client may [begin only 256 sessions](bug-h2620-quota-unseats-leaders.md) on a shard with one. They take up to 8 MiB.

**Sessions** then still counted for ever, so each restart of a gateway used up 32 KiB of its firm's quota on every shard. Now one that is idle for a week [is forgotten](../../reference/idlesessions.go), and gives back what it counted for.
A write already signs its client's time. The shard keeps the latest of any forgotten session, one number for each client, and decides no write at or before it. So "at most once" rests on no clock.
A client whose clock goes back by over a week is refused. Sessions from earlier rules stay, as their times were not kept.

| Other option | Why not |
|---|---|
| A default | One that protects small disks would deny the payments of a large union's busy account |
| A pace for each firm | It needs no rules, but only slows the filling |
| Writes with a signed expiry, so that sessions can be forgotten | It changes every request and version, and rests "at most once" on clocks |

**Cost.** With a quota, one more item of the state for each firm and shard, which every write changes. With or without one, an item for each session, and a look-up for each write, mostly in memory.

**Left,** and in the threat model. Rules 1 to 3 never change their results. With no quota, a client that may write can fill the disks: a shard cannot tell that from a firm with much to store. What was kept before the quota does not count, nor do memos and ledgers. No command shows how much a firm has used.

**Tests.** `TestAFirmThatHasUsedItsQuotaAddsNothing`, `TestFutileWritesLeaveOnlySoMuch`, `TestAFirmIsToldThatItMayHaveUsedItsQuota`. `TestDeniedWritesLeaveNothingForEver`, `TestIdleSessionsStopCountingAgainstTheQuota`, `TestNoWriteIsDecidedTwiceThoughSessionsAreForgotten`.
