# H17: 64 MiB of values on a fork stopped the shard for good

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Both branches of a fork had passed a root, and one had over 64 MiB of values at revisions that the other had used. The loser's storage refused the winner's snapshot, and started again, for ever.

**The cause.** The winner's log no longer reached back to the loser's commit, so the loser never saw that they differed, and never gave way.

**The fix.** The walk back from the offer shows it: [descent.md](descent.md).

**Tests.** `TestBugShardStopsForGoodAfterAForkWithLargeValues`, `TestBugLargeValuesOnAForkStopTheShardForGood`.

**The cost.** None beyond that of [descent.md](descent.md).
