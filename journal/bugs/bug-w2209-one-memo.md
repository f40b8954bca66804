# W2209: two hours after a transaction applied, its repeat heard `else`

> **Current.**

**Found by** an independent, model-run test of the core, at 13fd760d.

**How it showed.** A transaction that compares a value was refused, applied 23 hours later, and was repeated two hours after that. The repeat took `else`, though the money had moved.

**Cause.** Each try left its own memo. The refused copy's lapsed first, so the repeat read afresh, and never met the one with the outcome.

**Fix.** Rules 4 have *tentative* transactions, which leave no memo if they take their second branch. Every try is one, under the caller's key. So there is one memo, made with the outcome.
Its body is hashed with the chosen branch, so a repeat finds the branch by asking for each, and needs no old value (`client/memos.go`). Earlier rules take a tentative transaction for unsigned, so none reaches a program that cannot decode it.

We first mended W2007, W2012 and C2006 each within the chain, and this case remained. We also thought of marking a try by a special comparison, which would have kept the format, but a caller could then send one by chance.

**Cost.** With an idempotency key, a branch that only reads takes a second round trip, and starts again if a compared key changes meanwhile.

**Earlier rules.** A chain may end only within an hour of its first try, and a minute of its second. A later copy only looks for the outcome, or is refused, which blocks such a key for a day.
In that last hour a repeat reads afresh. So before it takes a branch, it looks for the next try's memo in the other one. If a memo is older than the read before it, the answer is "unknown".
That costs one more round, unless the other branch does not write, or both would file the memo under one key. A chain of three tries or more can still lose the last minute of its day.

**Tests.** `TestAChainThatWasLeftLongAgoDoesNotGoOn`, `TestAComparedValueLeavesAMemoOnlyWithItsOutcome`, `TestALateRepeatGetsItsOutcomeThoughAComparedValueHasChanged`, `TestAChainsOutcomeIsFoundForADayUnderEarlierRules`.
