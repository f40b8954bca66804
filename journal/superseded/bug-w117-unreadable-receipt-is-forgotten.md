# W117: a receipt that could not be read back was forgotten

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the clients saw it by reading, and a test then showed it. It has not been seen on real processes. If a client could not decode a receipt that its last run had stored, it dropped that without a word.
`Confirm` could then pass, although nobody had confirmed that result.

**Cause and fix.** `Recover` (`internal/session/receipts.go`) took such a record for done. It now counts it as given up, and logs that.

**Test.** `TestReceiptThatCannotBeReadBackIsGivenUp`. **Cost.** None.

**Attacked since.** By reading only. A record counts once, however many receipts it had.
