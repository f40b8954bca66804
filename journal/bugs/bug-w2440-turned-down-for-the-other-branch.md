# W2440, W2443: a repeat was turned down for the branch that it did not take

> **Current.** Fixed under rules 4.

**Found by** an independent, model-run test of the fixes to transactions (W2440), and by reading (W2443).

**How it showed.** Once a firm's blind credits to a key had reached their bound, the repeat of a payment with a record got 403. Gets of over 4 MiB in the branch not taken gave 413 likewise.

**Cause.** The fix of [A2221](bug-a2221-balance-read-by-overflow.md) made the mistake of [W2220](bug-w2220-denied-for-the-other-branch.md) again: a shard that did not know the branch voted against the whole.

**Fix.** Under rules 4 one function, `awaitsBranch`, says when a shard may not do that. A blind sum is then a refusal of its branch. Findings that have no room are left out, and the client reads those keys at the revision before.

**Cost.** If only both branches' gets together are too large, the receipt lacks what was left out. At first [any gets passed](bug-c2622-large-gets-commit.md).

**Tests.** `TestABlindSumDeniesOnlyTheBranchThatIsTaken`, `TestGetsAreTooLargeOnlyInTheBranchThatIsTaken`.
