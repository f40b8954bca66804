# H290: a Txn that waits for confirmation holds up plain Txns on its key

> **Current.** Open. It came with the fix of [W170](bug-w170-revisions-that-repeat.md). No answer is wrong.

**How it showed.** Found by a tester of that fix, on real processes. Eight callers sent confirmed Txns that compare one key's value, with all servers up. A plain Txn on that key, through the same gateway,
took 9.8 s or was refused. So it did beside two such callers with one follower down, although plain calls need only two replicas. Before that fix it took 15 ms, in both cases.

**Cause.** Txns that the gateway must read for take turns at a key. A confirmed one kept its turn while its write was held back: for 1.5 s, or with a replica away until its time was up.

**What would fix it.** To pass on the turn before the write is held back.

**Test.** `TestHeldTxnHoldsUpNoPlainTxn`.
