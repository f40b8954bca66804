# K4: with one slow clock, STM misses acknowledged writes

> **Current.** Open.

**Found by** an independent, model-run test of the documented limits.

**How it showed.** With one clock 300 ms slow, 40 of 40 writes were missed.

**Cause.** STM reads all keys at the revision of its first read, and a shard's revisions follow its slowest member's clock.

**To try.** Serve a Txn of only gets at a fresh revision of all shards. That costs a round to each, and any stopped shard would stop all STM.

**Test.** `TestSTMMissesNoWriteBesideASlowClock`.
