# H290: a Txn that waits for confirmation holds up plain Txns on its key

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It came with the fix of [W170](bug-w170-revisions-that-repeat.md). No answer is wrong.

**How it showed.** Found by a tester of that fix, on real processes. Eight callers sent confirmed Txns that compare one key's value, with all servers up. A plain Txn on that key, through the same gateway,
took 9.8 s or was refused. So it did beside two such callers with one follower down, although plain calls need only two replicas. Before that fix it took 15 ms, in both cases.

**Cause.** Txns that the gateway must read for take turns at a key. A confirmed one kept its turn while its write was held back: for 1.5 s, or with a replica away until its time was up.

**Fix.** It passes on the turn before its write is held back. In the same two cases the plain Txns then took 44 ms and 14 ms, and none was refused.

**Cost.** Plain Txns now overtake a held one, so [H291](bug-h291-confirmed-txn-starves.md) shows beside them too: beside ten a second, none of 24 confirmed Txns applied.

**Test.** `TestHeldTxnHoldsUpNoPlainTxn`.

**Attacked** by a tester, on real processes, in one run. 32 callers counted up one key with plain and confirmed Txns, amid short deadlines, cancellations and a follower's crash. No count was given twice, no plain Txn that had time took over 0.13 s, and the key's turn was free afterwards.
