# C43: a small value in an unanswered append kept its frame in memory

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by the developer of [C41](bug-c41-appends-kept-for-an-absent-server.md), by reading. The test below then showed it.

**Cause.** A leader keeps an unanswered append for each follower of each shard, and lets go only of those with a large value. But a decoded value points into its frame, which may have megabytes.
And many small values in one append did not count as large.

**Fix** (`internal/server/unanswered.go`). An append is large if its values have over 4 KiB in all. Those of any other are copied at the next tick, if it is still unanswered.

**Test.** `TestSmallValueOfAnUnansweredAppendKeepsNoFrameInMemory`.

**Cost.** At most one copy of 4 KiB for each follower in a tick.

**Attacked since.** By reading only. The copy is made on a list of its own, so the parcel is unchanged. An append that now counts as large is still made into a challenge if one is due, and is let go only if none is.
