# L2: a server that lost its seat deleted what might be the last copy

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Both stayers lost their disks as a seat moved, or a waiver named servers that had left long before. The one sound copy was erased as soon as its server was unseated, and the waiver started the shard empty.

**The cause.** A leaver erased on the charter's word alone, and three empty logs could elect a leader.

**The fix.** A leaver keeps its copy until the holders say that they have the records ([Ask before erasing](keeping-the-last-copy.md)), and a waiver can name it meanwhile. [No empty log is elected](bug-w1-three-empty-disks.md), and a late waiver or a rash eviction [is not published](checks-before-publishing.md).

**Tests.** `TestBugLeaverDeletesTheLastCopy`, `TestBugOneInvitationErasesALeaversCopy`, `TestBugLeaversCopyIsOfNoUseToALateWaiver`, `TestBugLateWaiverErasesAShardWhoseSeatsHaveMoved`, `TestBugWaiverAfterAnEvictionErasesTheShard`, `TestCopyThatAWaiverPassesOverIsKeptOnlyIfItHasMore`.

**The cost.** One silent holder can pin a leaver's copy for `grace`.
