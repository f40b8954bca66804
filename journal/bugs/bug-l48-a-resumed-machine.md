# L48: a machine resumed from a snapshot, cut off with a rogue, gives stale reads

> **Current.** Under rules 4 it is fixed if the machine notices, and otherwise ends with the lease. The rest has no fix.

**Found by** the project's own scenarios and simulator.

**How it shows.** Two members close an epoch without the third. One is a rogue, and the other is then taken back to before that. It takes those three and a client in one partition.

**Cause.** Three members needed nobody else to serve. A machine that noticed a pause asked two other firms for its seals, and the rogue and the third member were two.

**Fix.** After a pause of over 2 s, or the loss of all its peers, a server also waits for five councillors of eight, who hold its seals. And the third member's [lease](../leases.md) runs out.

**Cost.** While four councillors of eight are away, such a pause stops a server as a restart does.

**What remains.** A machine whose clocks show no gap, or one under 2 s, serves while the third member's lease lasts. All four then see what they would if the epoch had never closed and the council were down.

**Why no fix is possible.** Take two runs. In the first, the three members and the client are cut off at some moment, and nothing else happens. Promise 102 has them serve until their leases end.
In the second, only the third member and the client are cut off at that moment. Promise 21 has the other two replace that member within 60 s, far less than the default lease, and they take a write. Both then go back to that moment, clocks included, and join the cut.
From there each of the four has the same memory, disk and messages as in the first run, if the two were merely paused in that one. So they answer alike, and the read is stale.

| Way out | What it takes |
|---|---|
| Each read asks the council | Promise 102, and a round trip for every read |
| Each replacement waits out a lease | Promise 21: every failure stops its shards for ten minutes |
| A lease of a second | Promise 102: any stall of the council stops every shard |
| The third member asks the council after its peers have been silent | It narrows the gap to a time-out, but a rogue can have it replaced within one, and a paused pair then needs the council |
| A counter that no snapshot takes back | Hardware that the design does not assume |

**A second, model-run argument,** by somebody who had not written the first, found a gap in it. The first run needs a pause that the members' timers do not show, and the threat model calls such members faulty, so promise 102 need not hold there.
Two measures together would then end the bug, by reasoning alone. The third member checks by its peers' seals that their timers have kept pace with its own, and otherwise asks the council. And an epoch that was closed without a member waits about 3.5 s before it serves, so that any rollback across it is long enough to be noticed.
That keeps promises 21 and 102, but makes every failover take 3.5 s more, against promises 158, 180 and 182. So no fix keeps all the promises, and a copy that runs beside its original stays beyond any.

It takes two faulty members, which is beyond P2.

**Tests.** `TestAMachineThatIsResumedSecondsLaterGivesNoStaleRead` and `TestAMachineThatIsResumedUnawaresAfterALeaseGivesNoStaleRead`. `TestAResumedMachineGivesNoStaleRead`, whose gap is half a second, is marked as expected to fail.
