# H32: the log of a stopped shard grows without bound

> **Current.** Open.

**How it shows.** A shard waits, for a server that is down. Its other replicas log every call that they refuse, and their own requests to join, and drop none of it. In the end that fills the disk, which stops the server's other shards too.

**The cause.** The fix of [H4](bug-h4-server-back-after-grace.md). The server that is away can resume only from a checkpoint that a holder has certified, and a holder that has not joined certifies none. So all since the last one is kept.

**No fix was tried.** To drop it brings H4 back. To stop the growth, a replica with no leader would have to refuse calls without logging them, and even then a challenge can make it log. Or a holder would have to certify
checkpoints before it has joined, when nothing has yet tied its replay to the third replica's.

**What to do.** `status` names the shard after half a minute, with its remedy. The log is truncated once the shard has a leader.

**Test.** `TestLogOfAStoppedShardStaysFlat` is marked as expected to fail.
