# H229: the simulator demands service of a shard that two rogues hold

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a false alarm of the simulator, and no bug of the store.

**How it showed.** Found by a developer, in seed 3549 at b545917b: "two honest replicas serve again within 60 s", of a shard that has only one.
One rogue keeps ending terms, and the other waits for a join grant. The shard answers a few calls now and then, and still owes 23 reads when the minute ends.

**Cause.** The simulator knows that such a shard may wait, and has the firms rescue it. But they stepped in (`internal/lab/sim/recovery.go`) only after 10 s without an answer, and the longest gap that it saw was 9.98 s.
So there was no rescue, and the minute was held against the store.

**Fix** (`checkOutnumbered`). The firms also step in when the minute ends, if the shard has fewer than two honest holders and nothing else is lacking anywhere. They still do so only once, and the shard must then serve.
A shard with two honest holders gets no such rescue, even if it has another reason to wait. Nor does it gain time by another's, since it must have met every demand so far. At b545917b with this fix, seed 3549 has that rescue, and passes.

**Tests.** `TestNoServiceIsDemandedOfAShardWithOneHonestReplica` fails without the fix. `TestShardWithTwoHonestReplicasGetsNoMoreTime` fails if the firms step in whatever else is lacking.
Both ask the oracle itself, since a change to the store can change any seed's course.

**Cost.** As after any rescue, the phases that have yet to begin are timed from it, for all shards.
