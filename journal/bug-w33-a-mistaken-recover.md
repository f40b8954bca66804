# W33: after a mistaken `recover`, a client cut off with the old members read stale values

> **Current.** Fixed under rules 4. Open under earlier rules, whose councillors may grant no lease.

**Found by** the project's own scenarios and simulator.

**How it showed.** The firms began a shard again without three members that were only cut off. Those went on serving a client, with no faulty member.

**Cause.** The three could not tell a council that is down from one that has begun a new era.

**Fix.** A lease from five councillors of eight, which the new era outlasts. [leases.md](leases.md) has the argument.

**Cost.** Shards stop when half the councillors have been away for the lease, and such a `recover` can wait as long.

**Tests.** `TestAMistakenRecoverGivesNoStaleRead`, `TestARecoverOutlastsALeaseThatWasShortenedUnseen`, `TestAMemberThatHearsOfALapsedRecoverStops` and `TestFiveCouncillorsOfEightRenewALease`. `TestAMistakenRecoverGivesNoStaleReadUnderEarlierRules` is marked as expected to fail.
