# A2763: while firms upgrade, a proven server keeps its seat

> **Current.** It ended when [service under earlier rules did](../deleting-old-service.md).

**Found by** an independent, model-run test of a union with two versions of the program.

**How it shows.** Under rules 3, one member and one gateway ran 13fd760d. Another member made a false claim, and the newer programs exposed it.
After 70 s it still had its seat, and the older gateway trusted it, in 5 runs of 5. The shard served. With only newer programs, the rogue was replaced.

**Cause.** By our reading, 13fd760d cannot decode [the new proof](bug-k11-claim-on-an-invented-ledger.md), so only one member wants the rogue out.

**Attempts.** It takes two members to close an epoch, so without the rogue the older leader must want to. To that program the follower with the proof is one that slanders, which it was built to outlast.
Both attempts ran in the simulator, with two seeds, and were taken out.

| Attempt | After 60 s |
|---|---|
| A member stops beside an exposed one | The leader and the rogue replaced it, and each stand-in after it. Over 570 epochs, no service, and the rogue still seated |
| Also, nobody consents to a line-up with an exposed server | The leader blamed those that refused. No service, and the rogue still seated |

As it is the shard serves, with one faulty member, which the design bears. The rogue goes once the leader upgrades, or the firms evict it.

**Tests.** `TestAProvenClaimerLosesItsSeatOnceItIsEvictedOrItsLeaderUpgrades`. `TestAProvenClaimerLosesItsSeatUnderAnOlderLeader` is marked.
