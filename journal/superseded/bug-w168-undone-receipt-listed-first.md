# W168: `receipts --out` saved the receipt of an undone write as the newest

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found on real processes by a tester of the clients, after a waiver, and by a tester of the operator's tools, after a restore.

**Cause.** The list went by revision, and revisions are used again after either. The end of a page could also part two receipts of one revision, and lose the second.

**Fix.** The command sorts by the waiver under which a receipt was signed, then by revision, and then by time. It asks again for a page's last revision. `GET /v1/receipts/KEY` goes by revision, and now says so.

**Test.** `TestReceiptFromAfterAWaiverIsListedFirst`.

**What is left.** A write that a fork has undone is still listed by its revision. `ledgerwatch missing` names such writes.

**Attacked** by a tester of the clients, on real processes. After two restores a key had 2,851 receipts, up to three for a revision. As many were listed, and `--out` saved the one that stands, with `--revision` and without.
