# H229: the simulator demands service of a shard that two rogues hold

> **Current.** Open. It is a false alarm of the simulator, and no bug of the store. No fix has been tried yet.

**How it shows.** Found by a developer, in seed 3549 at b545917b: "two honest replicas serve again within 60 s", of a shard that has only one.
One rogue keeps ending terms, and the other waits for a join grant. The shard answers a few calls now and then, and still owes 23 reads when the minute ends.

**Cause.** The simulator knows that such a shard may wait, and has the firms rescue it. But [they step in](../internal/lab/sim/recovery.go) only after 10 s without an answer, and the longest gap that it saw was 9.98 s.
So there was no rescue, and the minute was held against the store.

**A fix to try.** Have the firms step in also when the minute ends, if the shard has a reason to wait. That changes what a fault test demands, so somebody else must check it.

**Test.** `TestNoServiceIsDemandedOfAShardWithOneHonestReplica`, which is expected to fail. It asks the check itself, since a change to the store can change any seed's course.
