# L182: a leaver that was invited back erased the third copy of confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. The price is [A90](bug-a90-admission-after-a-resumed-copy.md).

**How it showed.** Found by a tester of the core, on real processes and with no rogue, in two runs of two. C's seat moved to D, which went down before it was filled. C returned, was invited back, and erased its copy to learn the shard afresh.
Meanwhile A and B lost their disks. No disk then had the confirmed writes, though only two had been lost.

**Cause.** A server with no seat [gave up its copy](keeping-the-last-copy.md) on the word of two holders, if two invited it. Nobody had said that the third had anything.

**Fix.** Such a server keeps its copy as [an old log](bug-l7b-kept-signatures-again.md), as a holder does whose disk is in doubt, and learns the shard beside it (`internal/server/keeping.go`).
It gives that up once it has been refilled, or all three holders have the records. If a waiver comes first it goes back to it, and [is awaited](bug-l180-leaver-of-an-unfilled-move.md).

**Test.** `TestLeaverThatIsInvitedBackKeepsItsCopyUntilItIsRefilled`. Three of its cases fail without the fix, and the other two show that the copy is freed. On real processes the confirmed write now comes back.

**Cost.** That server holds the shard twice until it is refilled.

**Attacked.** In [the same runs as L180](bug-l180-leaver-of-an-unfilled-move.md). In 49 of them a leaver came back while its successor was down, and restarts, reboots, backups, restores, waivers or two empty disks followed. In 46 of the 92 a server went back to an old log.
No server crashed or was exposed. Most runs also checked that no server without a seat still kept a copy: one did, which a restore had passed over ([H90](bug-h90-passed-over-copy-keeps-a-seat-away.md)). The size of the disks was not measured.
