# W149: an unsigned proof kept an export's versions out of a history

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. An import drops the proofs that it has not checked.

**How it showed.** Found by a tester of [W145](bug-w145-export-from-before-a-restore.md)'s fix, which had caused it, on real processes. Another firm that may write a key stored its true history, with an unsigned proof of a waiver that never was on the second version.
The next import wrote its record, left its versions out of the history, and reported nothing.

**Cause.** `Check` looks only at the proofs that the chain needs, and `Predates` believed any.

**Fix** (`export/imported.go`, `WithoutSpareProofs`). The others are dropped before a merge, so none can decide anything, or take the place of a true one.

**Test.** `TestRulesOfIntents`: "a spare proof is forged". It fails without the fix.

**Cost.** None. No import stores such a proof.
