# W2007: a transaction that was called refused left a memo

> **Current.**

**Found by** an independent, model-run test of transactions and watches, at 13fd760d.

**How it showed.** A transaction that compares a value timed out with 503. Sent again after an acknowledged put, it acted on the value from before that put.

**Cause.** Its first try only reads, but has the idempotency key. Two places asked whether a try writes, where they meant whether it leaves anything behind.

**Fix.** Both ask `Txn.LeavesTrace`. A try that was seen to commit can still precede a refusal, but only if it chose a branch that writes, and that branch is taken only while the compared keys are unchanged.

**Cost.** Such a call now gets 504.

**Test.** `TestAReadThatMayLeaveAMemoIsNotCalledRefused`.
