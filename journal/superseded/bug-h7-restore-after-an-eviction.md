# H7: no restore could be proposed after an eviction

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: An evicted server's seat goes to another.

**How it showed.** Found by the review of fc58454. After any `evict-server`, a restore from earlier copies was invalid for the whole union.

**Cause.** It seated the copies' roster as it was, and no amendment may seat an evicted server.

**Fix.** That server's copy does not count, not for the time either, and its seat goes to [whoever may have later writes](bug-l3-restore-after-moves.md).
`waive-grant` had the same fault, so the waiver that the status names could not be proposed while an evicted server still had a seat. It now gives that seat to the next in line.

**Tests.** `TestBugNoRestoreFromCopiesTakenBeforeAnEviction`, `TestBugRestoreIsImpossibleAfterAnEviction`, `TestWaiverGivesAnEvictedServersSeatToTheNextInLine`.

**Cost.** None.
