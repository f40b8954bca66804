# W2091: a long receipt made Python fail a Txn that had applied

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** From four keys on, a Txn that asked for its receipt got `RESOURCE_EXHAUSTED`.

**Cause.** gRPC's C library takes 8 KiB of trailers, and says so when it connects. The gateway did not listen.

**Fix.** A receipt that does not fit is replaced by a trailer that names the setting to raise.

**Test.** `TestAReceiptThatIsTooLongFailsNoCall`.
