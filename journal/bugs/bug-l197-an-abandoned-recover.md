# L197: anyone could publish a signed, abandoned `recover`, and empty a serving shard; also L643, L1244

> **Current.** Fixed. Before rules 4 it takes an honest, upgraded first server, and members that are in reach.

**Found by** an independent, model-run test of the documented limits, at 13fd760d.

**How it showed.** The members returned and took writes, and the signed file was then published. Only the commands checked it (L643), and a rogue proposer could use it for minutes after it had lapsed (L1244).

**Cause.** The council takes whatever a quorum has signed. The named servers began at once, and the evictions kept the members from closing their epoch.

**Fix.** Members that hear of it close their epoch, which voids it. The named servers wait for that, two of them must sign, each while it is in force by its own clock, and the evictions only drain. [leases.md](../leases.md) has the design, its cost and what remains.

**Why not before rules 4.** Old programs must agree on who is evicted, and on which blocks are valid.
So there the evictions act at once, and an upgraded server leaves the `recover` unused if its own amendment evicts a member. The shard stops and loses nothing, until the firms name a survivor or sign it again.
A true disaster then costs a second amendment, as it does under rules 4. To draft drains in place of evictions would not have helped against a file that is signed already.

**Tests.** `TestAnAbandonedRecoverLosesNoWrite`, `TestALoneMemberThatIsBackOvertakesAnAbandonedRecover`, `TestAnAbandonedRecoverThatEvictsNobodyLosesNoWriteUnderAnyRules`, `TestABaseNeedsTwoOfTheNamedServers` and `TestAnAbandonedRecoverLosesNoWriteUnderEarlierRules`.
