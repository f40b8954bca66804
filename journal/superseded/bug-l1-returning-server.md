# L1: a server that returned made both its peers erase the shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A shard's three servers went down in turn, two with a dead disk, and their seats moved and came home. The last had kept its disk. It showed both others signatures from their earlier stays, and both opened blank. No rogue was needed.

**The cause.** A wiped server numbered its streams from 1 again, if nobody was there to remind it. And each replica took the other's log, as last replayed, for a reason to give up its own.

**The fix.** A holder opens blank under a number that rises with the roster, so nothing from an earlier stay seems newer. And two servers can no longer rely on each other: [Ask before erasing](keeping-the-last-copy.md).

**Tests.** `TestBugReturningServerMakesBothPeersEraseTheShard`.

**The cost.** After a move, stream numbers take two or three more bytes.
