# A2430: after a `recover`, `audit` called an honest receipt false

> **Current.**

**Found by** an independent, model-run test of the fixes to proofs. A2070's fix caused it.

**How it showed.** Under rules 3, a restore lost a write. The audit of its receipt blamed the client.

**Cause.** The receipt was held against the history of a later era.

**Fix.** If the shard has been recovered since, a mismatch is only "unconfirmed".

**Test.** `TestAHistoryFromAfterARecoveryRefutesNoReceipt`. It was also checked on real processes: back up, put, recover from the backup, and audit the put's receipt.
