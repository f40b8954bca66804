# C5: a few marks kept all of a client's receipts on its disk

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A rogue sent two marks a second. Every confirmed receipt stayed on the disk with them, and the next start loaded them all.

**The cause.** The spool has a file for each second, which stays until all of it is settled. Marks are never shelved, and nor are accepted results while they are few.

**The fix.** A record that is still needed after nine seconds is written again, to the newest file. Nothing is given up, so a lie is still proven after a restart. Giving marks up after a minute, or keeping them only in memory, would have lost that.

One such mark also held up the Go client's `Confirm`, which now waits only for results. After a restart, any success that a rogue had signed unasked passed for a result, and held up or failed `Confirm`. So a record in the spool now says which of its receipts were accepted.

**Tests.** Session `TestBugOneRogueKeepsAllOfAClientsReceiptsOnItsDisk`, `TestMarkHoldsUpNoConfirmation` and `TestUnaskedSuccessIsNoResultAfterARestart`. On real processes: `TestLongBugTwoMarksASecondKeepAllOfAClientsReceipts`.

**The cost.** Up to 32,768 authenticators of each firm, and the parcels of up to 511 results for each witness, are written again every nine seconds. A record has one more byte for each receipt.
