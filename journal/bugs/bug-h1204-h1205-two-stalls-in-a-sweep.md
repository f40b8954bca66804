# H1204 and H1205: two stalls in 20,000 seeds

> **Current.** Both are fixed.

Of the simulator's seeds 1 to 20,000 at 58aba20a, seven failed. None lost a write or gave a wrong answer. [Five were faults of the simulator](../superseded/replaced-tests.md#three-faults-of-the-simulator).

**H1204** (seed 4278). A stand-in that had to fill first [gleaned](bug-l1002-l1004-advice-that-loses-writes.md), though with no records it could use no answer. One dead server then cost it three time-outs of 6 s.
A member with the base and no records no longer gleans, and in any fetch a server that leaves a question unanswered loses its turn. Test: `TestAStandInFillsWithoutGleaningFirst`.

**H1205** (seed 14654). After a `recover` that lost nothing, an absent server's copy froze. Its newest receipt was later than any that the survivor had stored, so nobody could say that it was kept.
A certified base holds every earlier receipt, so the last of the old era now counts too. Test: `TestACopyIsKnownToBeKeptByALaterBase`.
