# H32: the log of a stopped shard grows without bound

> **Current.** Open.

**How it shows.** A shard waits, for a server that is down. Its other replicas log every call that they refuse, and their own requests to join, and drop none of it. In the end that fills the disk, which stops the server's other shards too.

**The cause.** The fix of [H4](bug-h4-server-back-after-grace.md). The server that is away can resume only from a checkpoint that a holder has certified, and a holder that has not joined certifies none. So all since the last one is kept.

**No fix was tried.** To drop it brings H4 back. To stop the growth, a replica with no leader would have to refuse calls without logging them, and even then a challenge can make it log. Or a holder would have to certify
checkpoints before it has joined, when nothing has yet tied its replay to the third replica's.

Both were weighed again, and neither is safe. A call that gets no signed refusal is challenged, and the honest server is suspected until it has logged it. And a holder that has not joined may be on an old disk: a rogue could show it
a branch from before its last commit with the absent server, which would then skip to that. In a scripted union the log grows by about 5 kB a minute with no calls, and about as fast with one caller. A client sends such a shard at most 20 calls a second.

**What to do.** `status` names the shard after half a minute, with its remedy. The log is truncated once the shard has a leader.

**Test.** `TestLogOfAStoppedShardStaysFlat` is marked as expected to fail.
