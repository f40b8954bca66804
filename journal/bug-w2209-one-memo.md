# W2209: two hours after a transaction applied, its repeat heard `else`

> **Current.**

**Found by** an independent, model-run test of the core, at 13fd760d.

**How it showed.** A transaction that compares a value was refused, applied 23 hours later, and was repeated two hours after that. The repeat took `else`, though the money had moved.

**Cause.** Each try left its own memo. The refused copy's lapsed first, so the repeat read afresh, and never met the one with the outcome.

**Fix.** Rules 4 have *tentative* transactions, which leave no memo if they take their second branch. Every try is one, under the caller's key. So there is one memo, made with the outcome.
Its body is hashed with the chosen branch, so a repeat finds the branch by asking for each, and needs no old value (`client/memos.go`). Earlier rules take a tentative transaction for unsigned, so none reaches a program that cannot decode it.

We first mended W2007, W2012 and C2006 each within the chain, and this case remained. We also thought of marking a try by a special comparison, which would have kept the format, but a caller could then send one by chance.

**Cost.** With an idempotency key, a branch that only reads takes a second round trip, and starts again if a compared key changes meanwhile.

**What is left.** Rules 1 to 3 keep the bug. No gateway can tell there that a memo has lapsed, and it takes copies that are sent over a day apart.

**Tests.** `TestAComparedValueLeavesAMemoOnlyWithItsOutcome`, `TestALateRepeatGetsItsOutcomeThoughAComparedValueHasChanged`.
