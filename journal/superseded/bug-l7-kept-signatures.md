# L7: kept signatures made both honest replicas erase the shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Each honest server had once lost a disk. A rogue had kept a signature of each from before, and showed both, at once or in turn. Each opened blank, and only the rogue had the records.

**The cause.** Each took the other's log, as last replayed, for a reason to give up its own.

**The fix.** A replica that has been shown to be old says so when it is asked, and so does one that is being refilled. [Ask before erasing](keeping-the-last-copy.md) has the rule. What an exposed server shows costs no records at all.

**Tests.** `TestBugOldSignaturesMakeBothHonestServersEraseTheShard`, `TestBugOldSignaturesInTurnMakeBothHonestServersEraseTheShard`.

**The cost.** One round trip before an old disk is given up. A kept signature can still make one replica at a time be refilled, once. [L7b](bug-l7b-kept-signatures-again.md) has two ways round this fix.
