# Finished transactions stayed in memory

> **Current.** Mended.

**Found by** a model-run reading of the code. No release had it.

**How it showed.** A copy [keeps the prepared transactions of stored segments in memory](../a-payments-cost-again.md#the-changes), each with its whole frame. In a test it kept 15 of 16 that had finished.
Each stayed until a checkpoint 2 s after its deadline. An idle shard may make no entry for a minute. No answer was wrong.

**Cause.** A segment is stored only once its checkpoint has a receipt. A transaction that finished before then was removed from a table which did not have it yet, and was added afterwards.

**Fix.** It is marked in its segment. That still writes it to the disk, since later entries may be undone. It costs a look-up in each segment that awaits its receipt.

**Test.** `TestAFinishedTransactionLeavesMemoryWithoutAnotherCheckpoint`.
