# H3541: freed keys used up a healthy shard's locks

> **Current.** Fixed. The fix of [H3343](bug-h3343-freed-keys.md) caused it.

**Found by** an independent, model-run test of that fix.

**How it showed.** Some 330 transactions of 100 keys credited an account behind one stalled payment. The shard then refused every transaction.

**Cause.** To bound proofs, each freed key counted against the shard's 32,768 locks, though it takes one bit.

**Fix.** 64 freed keys count as one lock.

**Cost.** By arithmetic, the largest proof can have up to about 250 kB more than with no freed keys.

**Test.** `TestFreedKeysLeaveRoomForOtherTransactions`.
