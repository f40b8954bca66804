# A receipt's audit could say that an honest signer withheld entries

> **Current.** Fixed.

**Found by** a model-run reading of a failure in CI, of `TestAGetsReceiptIsAuditedThoughOneSignerSuppliesNothing`.

**How it showed.** That audit ended with the third signer, so the two honest ones had each got no verdict. It failed once, and not again in 50 runs on starved cores or with slow syncs. So it is not certain that this bug was the cause.
The other way to the same end was the test's own: it gave honest servers one second to answer, and their excerpts get only a share of their time.

**Cause.** The walk along a ledger ended at the receipt that the server had called its newest in its first answer. That was seen to lag five entries behind the audited receipt. If a checkpoint lies between the two, the receipt's own segment begins beyond the walk's end, and the gap counted as withheld.

**Fix.** The walk goes on at least to the audited receipt. That still bounds it, whatever the server says.

**Test.** `TestAReceiptIsAuditedThoughItsSignersLearnOfItLate`.
