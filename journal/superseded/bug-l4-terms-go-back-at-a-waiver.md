# L4: a restore lost writes from before the time that it named

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Terms rise with each waiver.

**How it showed.** Found by the review of fc58454. Two disks of a shard were lost, and after a waiver it went on from the third. A later restore had two recent copies and
one from before that waiver. It brought back the old one's records, and lost writes that had been confirmed long before the recent copies were taken.

**Cause.** The third replica had been cut off, so the shard went on in an earlier term than the lost disks had reached. Raft prefers the log whose
last term is highest, and that was the old copy's.

**Fix.** A replica that joins under the waiver of amendment *n* starts at term *n*·2³² or above (`firstTerm` (`replica/join.go`)). Every replica joins anew after a waiver,
and a term rises only by one in a correct run, so no log from before can be ahead of one that has an entry from after.

**Test.** `TestBugRestoreLosesWritesFromBeforeItsCopies`.

**Cost.** It changes the rules. After a waiver a term takes five bytes in each message and entry, where it took one or two.
