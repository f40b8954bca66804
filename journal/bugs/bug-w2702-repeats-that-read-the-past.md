# W2702, W2704: repeats of an etcd Txn that reads at a revision

> **Current.** Fixed.

**Found by** an independent, model-run test of the core.

**How it showed.** Once its revision had expired, the repeat of a Txn that had applied was told "compacted", which means no effect (W2702). A Txn that differed only in such reads was called a repeat (W2704).

**Cause.** A gateway makes those reads first, and only the rest was a transaction with a memo.

**Fix.** With an idempotency key, an expired revision in a branch that writes gives "unknown". Under rules 4 the memo stands for the whole request. Each kind of memo is looked for if the other is refused, so a repeat crosses the switch.

**Cost.** A first copy hears "unknown" too. Asking for the memo without the writes would leave a false one.

**Earlier rules.** A gateway of 13fd760d would refuse a true repeat under the new memo. So the old one stays, and a transaction that does nothing else first files the whole request under a name of its own.
That costs a round. If the first copy filed none, as it had no such reads or went through an older gateway, one with the same writes still counts as its repeat.

**Left.** With a key, a future revision in a branch that writes fails the Txn even if that branch is not taken. That is a true refusal.

**Tests.** `TestARepeatIsNotToldThatItsRevisionIsCompacted`, `TestATxnWithOtherReadsOfThePastIsNoRepeat`, `TestATxnThatReadsThePastIsRepeatedAcrossTheSwitch`, `TestOtherReadsOfThePastAreNoRepeatUnderEarlierRules`.
