# H2: one old disk just after a move stopped the shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. One stayer crashed as a seat moved, and the other went back to a recent copy. Only the empty successor could show that. The old disk waited to be refilled for ever.

**The cause.** A peer that had not joined did not count as having records, lest it be old too. It could not join without the old disk's grant.

**The fix.** The peer is asked, and says whether it is in doubt itself: [Ask before erasing](keeping-the-last-copy.md).

**Tests.** `TestBugOneOldDiskHangsAShardAfterAMove`, `TestBugOneOldDiskJustAfterAMoveStopsTheShard`.

**The cost.** None.
