# A2431: `audit` dropped its open challenge if the shard was silent

> **Current.**

**Found by** an independent, model-run test of the fixes to proofs. A2070's fix caused it.

**How it showed.** Under rules 3 it exited with 1, and saved no file.

**Cause.** It went on to ask the silent shard for the key's history, and that error replaced the verdict.

**Fix.** An audit that has a proof or a challenge asks no more.

**Test.** `TestLongAnAuditOfASilentShardKeepsItsChallenge`.
