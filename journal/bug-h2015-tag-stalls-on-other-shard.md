# H2015: reading within a tag stops when another shard does

> **Current.** Open.

**Found by** an independent, model-run test of transactions and watches.

**How it shows.** A transaction with a stopped shard is unfinished. Ranges and watches within a tag of its other shard are refused, though it names no key of theirs.

**Cause.** A shard is settled only up to its oldest unfinished transaction, whatever keys that holds.

**Mend to try.** Let a claim pass if no such transaction may write in its spans. Proofs of false claims must then go by the key's lock, which needs new rules.

**Test.** `TestATagIsReadWhileAnotherShardIsStopped`.
