# L35: an honest server's copy of a lost branch undid a confirmed write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A way round the fix of [L18](bug-l18-waiver-elects-a-fork.md).

**How it showed.** A rogue committed a side branch with one honest replica, in a later term, and a backup of that replica was taken. It lost its disk, was refilled from the true branch, and helped to confirm a write.
Later it was started on the backup. That proved the fork, and `status` asked for a waiver. The backup then won the election, and the replica that had never lost anything gave way.

**The cause.** With the rogue proven guilty, both other logs were taken to have every confirmed write. That is not so of a disk that has gone back. With no proof, the rogue and that disk went on together, even if the disk could not itself be elected.

**The fix.** A witness stores that a waiver has let a server go back behind what it had verified, until the two have gone on together. If that server has committed too much for an [anchor](descent.md) to bind it, a replica does not let it join
until it has found its own commit in that log, or has followed its versions back to its own newest (`internal/server/yielding.go`). Nothing can be elected meanwhile, and the status says `differ`.

**Tests.** `TestHonestCopyOfALostBranchUndoesNoConfirmedWrite`, with a restart and a second waiver, and `TestHonestCopyOfALostBranchHelpsNoRogueToGoOnWithIt`. `TestBugOldDiskIsGivenUpForAnOlderOne` has a disk that went back and is rightly ahead.

**The cost.** A second waiver, which is [H94](bug-h94-first-waiver-leaves-two-branches.md). One more kind of row. A replica that lags behind such a disk reads the versions in between twice. If that disk lacks some of them, the shard waits until one of the two is emptied or replaced.
