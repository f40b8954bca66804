# H2104: a Txn fails for the branch that it does not take

> **Current.** Fixed.

**Found by** an independent, model-run test of other stores' public reports.

**How it showed.** A get at a future revision, in the other branch, gave `ErrFutureRev`.

**Cause.** Both branches' reads at a revision are made first.

**Fix.** The Txn runs without that branch's writes, and fails only if the branch is taken.

**Limit.** With an idempotency key, a branch that also writes still fails it, since a repeat must match the first attempt's memo.

**Test.** `TestATxnIsNotFailedByTheBranchThatItLeaves`.
