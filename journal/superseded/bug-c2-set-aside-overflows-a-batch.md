# C2: a server that had lost many seats exited at every start

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A server came back after 27 of its seats had moved. It stopped with "a batch of 1323154413 bytes is too large for the log", and again at every start.

**The cause.** Each shard that gives up its log sets up to 32,768 versions aside, about 46 MB at most, and all did so in one batch. A batch was bounded in frames, and not in bytes.

**The fix.** A batch is full at 32 MiB (`Disk.Pending`). A shard then waits for the next before it gives up its log, and the server reads no more frames until it has sealed. So a batch exceeds that by one step at most. A snapshot of another branch likewise sets aside only the last 32,768 revisions of the one that it replaces, which is all that is ever listed.

**Tests.** `TestBugLosingManySeatsAtOnceOverflowsABatch`, and `TestLongLosingManySeatsAtOnceOverflowsNoBatch` at full size; `TestServerWithAFullBatchReadsNoMoreUntilItIsSealed`; storage `TestOnlyTheEndOfALongBranchIsSetAside`.

**The cost.** Such a server gives up about one large log in each tick. No format has changed.

**Attacked since.** The server lost its 27 seats and heard of that only at a restart; its holders released nothing; its disk was a backup. With 4,096 versions in each shard, no batch had over 36 MiB. Those tests were slow, and are not kept.
