# W3367: after a restore, the repeat of a transaction that had applied heard "invalid"

> **Current.** Fixed.

**Found by** an independent, model-run test of load.

**How it showed.** Under rules 3, a transaction with an idempotency key compared a `version`, applied, and survived a restore. Its repeat got 400, which says that it had no effect.

**Cause.** The refusal that mends [W185](bug-w185-a-version-repeats.md) comes before any shard looks for a memo.

**Fix.** As for [W3100](bug-w3100-denied-read-of-the-past.md), that refusal is "unknown" if the transaction has an idempotency key and can write. Sending it on to find the memo could apply a first copy.

**Cost.** The repeat does not get the first outcome, so its caller must read the record. A first copy hears "unknown" too.

**Test.** `TestARepeatThatComparesAVersionIsNotCalledInvalidAfterARestore`.
