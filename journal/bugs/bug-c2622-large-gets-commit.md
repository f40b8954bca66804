# C2622: transactions that got too much were made, and took gigabytes

> **Current.** Fixed for one shard. Open for many.

**Found by** an independent, model-run test of the fixes to transactions.

**How it showed.** Transactions whose gets came to over 4 MiB took a gateway to 2 to 4 GB. They committed, and were answered 504.

**Cause.** With the fix of [W2443](bug-w2440-turned-down-for-the-other-branch.md), a shard that did not know the branch applied no limit. The client then fetched all that was left out.

**Fix.** That shard notes the fault `Oversized` for each branch that gets too much. If that branch is taken, the transaction is aborted as too large, as it is under earlier rules.

**Cost.** One more fault in the votes of rules 4.

**Left.** The limit is for each shard, as at 13fd760d. Gets on many shards can still come to 128 MiB, which a gateway counts only once it has them.

**Tests.** `TestATransactionThatWouldGetTooMuchHasNoEffect`, `TestGetsAreTooLargeOnlyInTheBranchThatIsTaken`.

`TestATransactionGetsNoMoreFromManyShardsThanFromOne` is marked. Three shards send the client 7.9 MiB.
