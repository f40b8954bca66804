# H4b: a leader without followers dropped the log that they needed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A replica keeps that log whenever it reports a stall, whatever it believes about a leader.

**How it showed.** Both followers of a quiet shard went down for longer than `grace`, and came back on their own disks. The shard never served again. There was no rogue.

**Cause.** [H4](bug-h4-server-back-after-grace.md) kept the log only while there was no leader. A leader that gets no call never steps down, so it dropped the end of its log once outside witnesses had released it.
Neither follower had certified a later checkpoint for the other to skip to.

**Fix.** `peersResumeAt` goes by `stalledSince`, for which a leader needs a follower in reach.

**Tests.** `TestLeaderWithoutFollowersKeepsTheLogThatTheyWillNeed`.

**Cost.** As for H4.
