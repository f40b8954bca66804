# C2092: a Txn's reads at a revision were not counted

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** 64 Txns of 3 KB took a gateway past 4 GiB.

**Cause.** A read of one key reserved nothing, and a Txn kept up to 256 of their values.

**Fix.** Such a read reserves a whole value's room, and then keeps what it needs. **Cost:** one caller can have about 500 under way, and not 1,024.

**Test.** `TestWhatATxnHasReadCountsTowardsItsShare`.
