# After a restore, one consent paid twice

> **Current.**

An independent, model-run test found it, by the script `restored-shard-drops-consents`.

**How it showed.** A transaction with a consent compared a version on a restored shard. It was paid at each repeat, or denied though the consent was good.

**Cause.** After a restore the client judges a version itself, by tries that it builds afresh. They had no consents, and could have none, as a consent is for the exact comparisons.

**Mend.** A transaction with consents gets no judge. The client reads the doubted keys, and sends it as signed if no put can bring one to a version of a lost life. Otherwise it refuses, and advises to compare the revision.

**Cost.** A refusal if the key is absent, was created since the restore, or may not be read by the sender. With a record or an idempotency key that is "unknown", as it may be a repeat.

**Test.** `TestAConsentAppliesOnceThoughItComparesAVersionOnARestoredShard`.
