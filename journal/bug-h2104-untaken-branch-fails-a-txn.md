# H2104: a Txn fails for the branch that it does not take

> **Current.** Open.

**Found by** an independent, model-run test of other stores' public reports.

**How it showed.** A get at a future revision, in the other branch, gave `ErrFutureRev`.

**Cause.** Both branches' reads at a revision are made first.

**To try.** Run the Txn with that branch emptied, and fail only if it is taken. A repeat must still match the first attempt's memo.

**Test.** `TestATxnIsNotFailedByTheBranchThatItLeaves`.
