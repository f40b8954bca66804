# The repeat of a named batch paid what was called unpaid, after a grant

> **Current.** Mended under rules 6, and open under rules 5.

An independent, model-run test found it, by the script `named-batch-pays-after-a-grant`.

**How it showed.** A batch with an idempotency key got `denied` and `short`. The firm was given the right to its first record, and the same request paid both.

**Cause.** The copies agree by claims. Those lay at the first record that the firm and the caller might put just then, so a grant moved them.

**Mend.** The claims lie at the payer's first record, whatever the rights or the policy are. A claim is now a transaction with no action, and one comparison that never holds. Under rules 6 that needs no right. It shows nothing, and without a right it does not wait in the key's queue.
Under rules 5 it needs the right to read, create or credit the record. Without any of those the next record is tried, so there the bug remains.

**Not chosen.** A claim at the payer's account would also catch a different batch under the same key. But a comparison waits for every add to that account. So a different batch is called `invalid` only where a payer's first record is the same.
That is still open, and `TestAnotherBatchUnderOneIdempotencyKeyIsInvalid` is marked for it. Such a batch is made as a new call, and its records still keep each payment from applying twice.

**Cost.** A named call claims for a payer whose payments the policy forbids, too. Under rules 6 a client can leave a memo on a shard where it has no right.

**Test.** `TestTheRepeatOfANamedBatchPaysNothingAfterAGrant`, `TestTheRepeatOfANamedBatchPaysNothingThatAnotherPolicyForbade` and `TestABareClaimNeedsNoRightAndWaitsInNoQueue`.
`TestUnderRules5TheRepeatOfANamedBatchPaysNothingAfterAGrant` is marked as expected to fail. It needs no proxy, only the caller's own repeat.
