# H16: a long uncommitted tail stopped the shard for good

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Only elections that an honest replica counts add to a long tail, and a follower checks the tail that it is handed.

**How it showed.** Found by the review of fc58454. A rogue handed one replica 2,048 uncommitted entries, and stopped. That replica might not stand, and would not vote for the other's shorter log.

**Cause.** The bound was kept by the voter, who did not know the tail. The rogue overlooked a commit index, or won on one branch of a fork by votes that were given to another.

**Fix.** The voter [goes by the candidate's tail](bug-h15-kept-behind-never-votes.md). A leader takes no write on a tail of 1,024. A follower takes no append that would leave it with over 1,792, unless the third
seat's holder is exposed or evicted, or a waiver is yet to be enacted: an honest leader may then have been handed nearly as much.

**What is left.** A restart of an honest server gives a rogue one more election. The counts were in memory at first, and 13 planned restarts, four minutes apart, then stopped a shard for good.
They are now on the disk (`TestRestartsDoNotRenewARoguesElections`). After a fork the room that is left, 256 entries, lasts for about four days in which the honest replicas never meet.

**Tests.** `TestBugShardStopsForGoodAfterElectionsThatNobodyCounts`, `TestBugShardStopsForGoodAfterAForkThatLeavesALongTail`, and `TestLeaderTakesNoWriteOnALongTail`.

**Cost.** The rules changed: such a write is told `Busy`. Writes alone never make so long a tail.
