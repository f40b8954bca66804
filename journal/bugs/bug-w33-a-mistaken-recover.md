# W33: after a mistaken `recover`, a client cut off with the old members read stale values

> **Current.** Fixed under rules 4. Open under earlier rules, whose councillors may grant no lease.

**Found by** the project's own scenarios and simulator.

**How it showed.** The firms began a shard again without three members that were only cut off. Those went on serving a client, with no faulty member.

**Cause.** The three could not tell a council that is down from one that has begun a new era.

**Fix.** A lease from five councillors of eight, which the new era outlasts. [leases.md](../leases.md) has the argument.

**Cost.** Shards stop when half the councillors have been away for the lease, and such a `recover` can wait as long.

**Why earlier rules cannot refuse.** The members and the client see just what they see when the council and the other firms are down, and those rules promise service then.
To stop after some time would be a lease. That is safe only if the new era waits as long, and a councillor of 13fd760d certifies one on a single server's signature, and grants none. Once all are upgraded, the switch is that refusal.

**Tests.** `TestAMistakenRecoverGivesNoStaleRead`, `TestARecoverOutlastsALeaseThatWasShortenedUnseen`, `TestAMemberThatHearsOfALapsedRecoverStops` and `TestFiveCouncillorsOfEightRenewALease`. `TestAMistakenRecoverGivesNoStaleReadUnderEarlierRules` is marked as expected to fail.
