# H4: a shard still waited when the server that it waited for was back

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A replica with no leader keeps its log from the last checkpoint that a holder has certified.

**How it showed.** Found by the review of fc58454. After a power cut one server stayed down for longer than `grace`. It came back on its own disk, and the shard did not serve.

**Cause.** Outside witnesses had released the logs of the other two. Those two had not joined, so they certified nothing, and the third had no checkpoint to skip to.

**Fix.** `peersResumeAt` bounds what is dropped while there is no leader. To drop nothing at all then was tried first, but a replica that a rogue keeps from joining must still be able to drop its log. To start a replay at an outside
witness's release was not tried, as that witness may have been shown another branch.

**Tests.** `TestBugShardHangsAlthoughTheServerThatItWaitedForIsBack`.

**Cost.** The log of a stopped shard grows, by its requests to join and by the calls that it refuses, until it has a leader. [H32](bug-h32-log-of-a-stopped-shard.md) bounds that in most cases.
