# L5: an old disk was given up for an older one

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. One disk was lost and another went back a little, while the third replica was far behind. The most complete copy erased itself, and the waiver went on from the worst.

**The cause.** Any peer with a log at all counted as able to refill it.

**The fix.** Some peer must say that it has the records, and its replay must reach this replica's commit. [Ask before erasing](keeping-the-last-copy.md) has the rule.

**Tests.** `TestBugOldDiskIsGivenUpForAnOlderOne`.

**The cost.** Such a shard waits for a waiver with its best copy intact.
