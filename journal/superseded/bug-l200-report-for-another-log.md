# L200: a left-out holder's report outlived the log that it was about

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L189](bug-l189-word-for-another-log.md).

**How it showed.** Found by a tester of that fix, on real processes and with no rogue, in four runs of four. A waiver left out C, which was up, and saw two holders with its writes. Both lost their disks before the newcomer was filled.
For five seconds C still went by their word, and told the two new processes that the shard had its writes. After the next waiver a confirmed read missed a confirmed write.

**Cause.** A holder keeps that report apart from the handover, and only the handover was forgotten.

**Fix.** The report is forgotten with it, unless it says that C has more.

**Test.** `TestWordOfALeftOutHolderIsAskedAgainAfterALaterWaiver`.

**Cost.** As L189.

**Attacked.** By its finder, on real processes. As first made, this fix also had a server with no seat forget its reports at every waiver, if it had been named once and never filled. As an arbiter it then waited for a server that had handed over and was switched off, and the shard confirmed nothing, in four runs of four. No disk was lost in those.
