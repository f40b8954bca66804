# A backup could lack the outcome of a payment that had been acknowledged

> **Current.** Fixed.

**Found by** an independent, model-run test at ead48d02, by reading. It has no script.

**How it showed.** In the simulator, a shard had prepared a payment that its decider had committed. A backup of it named no shard. Restored after the decider had forgotten, the shard would abort its part.

**Cause.** A backup waited for a new receipt, which shows that the copy has every entry. But a payment is acknowledged before all its shards have its outcome.

**Fix.** The backup also waits until the shard is settled through the clock that it had then, and otherwise names it.

**Cost.** A backup of a shard with locks waits for one more receipt.

**Test.** `TestABackupWaitsForTheOutcomeOfAPreparedPayment`.
