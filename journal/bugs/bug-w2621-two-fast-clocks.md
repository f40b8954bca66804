# W2621: two fast clocks put a shard's writes after later ones

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to transactions.

**How it showed.** With two fast clocks in one shard, later writes elsewhere got lower revisions, and reads at those missed answered writes.

**Cause.** The fix of K4 had a shard go by [the middle one](../superseded/the-middle-clock.md) of its own three clocks.

**Fix.** All shards go by [the union's time](../superseded/the-unions-time.md), which has the cost.

**Test.** `TestRevisionsFollowRealTimeWhateverTheClocksShow`.
