# H2015: reading within a tag stopped when another shard did

> **Current.** Fixed under rules 4.

**Found by** an independent, model-run test of transactions and watches.

**How it showed.** A transaction with a stopped shard was unfinished. Ranges, watches and reads at a revision within a tag of its other shard were refused, though it named no key of theirs.

**Cause.** A shard was settled only up to its oldest unfinished transaction, whatever keys that held. Beyond 64 tags a gateway's watchers also share one subscription for each shard, which any one's locked key stops.

**Fix.** A claim on one key, or within a tag, may reach the shard's clock, but must stay below each unfinished transaction that may write in its spans.
Once a transaction is 300 ms old, a copy that is asked lists the keys that are locked for writing. That list holds for every longer ledger, so it is used as soon as its entry is final.
A proof that a claim went too far shows the transaction. If a shared subscription stands still for two seconds, each of its watchers asks for itself.

| Also weighed | Why not |
|---|---|
| Judge a claim by the disputed key's lock | Colluders can put a lock on an absent key in a false state. A server that fills cannot see it, and would be framed |
| Keep a short hash of each locked tag in the state | A locked `{f2}/cash` would still stop `{f2}/trades/` |
| Keep one of each locked key | A collision frames a server, and whole hashes add up to 1 MiB to a proof |

**Cost.** A proof can be larger by one transaction's body. Watchers that share a stalled subscription are some seconds late. A reader that meets over 256 locks in its own spans waits for the whole shard.

**What is left.** Under rules 1 to 3 such a claim convicts its server, with every verifier that has been released. So no fix is possible there, and the read is refused.

**Tests.** `TestATagIsReadWhileAnotherShardIsStopped`, `TestALieAboutATagIsProvenWhileAnotherShardIsStopped`, `TestALockedKeyHoldsUpNoOtherWatchOfItsShard` and `TestAClaimPastAnUnfinishedTransactionConvictsOnlyIfThatMayWriteItsKeys`.
`TestNoStateFramesOrFailsTheServerThatFillsFromIt` now tries such claims too. `TestATagIsReadWhileAnotherShardIsStoppedUnderEarlierRules` is marked.
