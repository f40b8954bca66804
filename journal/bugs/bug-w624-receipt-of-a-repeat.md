# W624: a repeat's receipt denied the true value

> **Current.**

**How it showed.** Given the receipt of a repeated put and the very value, `ledgerwatch-verify --value` said that it matched none. A gateway kept that receipt beside the first, so `receipts` listed two writes, and `--out` could save either.

**Cause.** That a repeat has the same data is only its client's word, so its receipt rightly proves no value. Nothing else told the two apart.

**Fix.** The verifier gives no verdict on the value, and says what will prove it. A gateway keeps a repeat's receipt only if it has none for that revision.

**Test.** `TestKeptReceiptsOutliveTheGateway` and `TestVerdicts`.
