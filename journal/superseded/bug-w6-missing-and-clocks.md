# W6: `missing` said that nothing was lost if clocks differed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: It looks at every kept receipt.

**How it showed.** Found by the review of fc58454. After a restore, a gateway whose clock was three hours behind checked no write, and exited with 0.

**Cause.** It looked from an hour before the time that the restore names. That time is by servers' clocks, and the archive's are by the gateway's.

**Fix.** It looks at every receipt that is kept. `--since` narrows that, by the gateway's own clock.

That made one busy key fail the search for all, since the versions back to its oldest receipt could not be read within a call's time. The writes that are not reached are now listed as unsure.

**Tests.** `TestBugMissingOverlooksLostWritesIfClocksDiffer` and `TestMissingGoesOnPastAHistoryThatIsTooLongToRead`.

**Cost.** The search takes as long as the archive is large. Writes whose versions have outlived `history` are listed as unsure.
