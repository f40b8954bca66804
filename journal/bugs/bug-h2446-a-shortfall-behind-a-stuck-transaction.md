# H2446: before rules 4, a stuck transaction kept shortfalls from being answered

> **Current.** Fixed.

**Found by** reading the fix of [W2005](bug-w2005-false-short.md).

**How it showed.** While a transaction with a stopped shard held other keys, short payments on its other shards were refused in place of 409.

**Cause.** The client checks a shortfall by a read at a revision, which waits until the whole shard is settled.

**Fix.** After a second it follows the key's history instead. It does not begin with that, since on a busy account it takes a lock.

**Test.** `TestAShortfallIsCheckedBesideATransactionThatIsStuck`.
