# A3: a witness forgot a false message if its feed came late

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A message expires, but its signature stays.

**How it showed.** Found by the review of fc58454. A rogue sent a false snapshot between two true marks, and its feed seven seconds late. The witness verified that very position with another hash, and the rogue stayed trusted.

**Cause.** When messages expired, only the first and the last signature stayed. The same happened at a new stream and at a skip.

**Fix and cost.** See [strays.md](strays.md).

**Tests.** `TestBugLieIsForgottenIfItsFeedComesLate`, `TestLieOutlastsWhatEmptiesTheInbox`, `TestServerWhoseShareIsFullIsNotRead`.
