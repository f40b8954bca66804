# L186: a later move made an old disk forget the holder that a waiver had left out

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L180](bug-l180-leaver-of-an-unfilled-move.md).

**How it showed.** Found by a tester of the core, on real processes and with no rogue, in three runs of three. A waiver replaced the dead C by D, which died unfilled. That seat moved on to E. Before E was filled, A went back to an old disk and B lost its own.
After the named waiver a confirmed read missed a confirmed write, and the shard did not stop when C came back with it.

**Cause.** No holder signs a move in doubt. So any server that learnt of a move noted for good that the waivers before it had left out nothing. That is true of the log which made the move, and not of an older one.

**Fix.** Only a log that has enacted the waiver notes that (`internal/server/missed.go`). Any other awaits nobody while the move's roster stands, and awaits them again under a later waiver.

**Test.** `TestLaterMoveHidesNoHolderThatAWaiverHasLeftOut`.

**Cost.** After two lost disks, confirmations can wait for a holder that any waiver of the last `grace` has left out.

**Attacked** only in that another tester ran the finder's case again on real processes, once, after the later fixes. It passed.
