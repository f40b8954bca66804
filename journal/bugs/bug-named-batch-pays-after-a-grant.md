# The repeat of a named batch paid what was called unpaid, after a grant

> **Current.**

An independent, model-run test found it, by the script `named-batch-pays-after-a-grant`.

**How it showed.** A batch with an idempotency key got `denied` and `short`. The firm was given the right to its first record, and the same request paid both.

**Cause.** The copies agree by claims. Those lay at the first record that the firm and the caller might put just then, so a grant moved them.

**First mend.** The claims lay at the payer's first record, whatever the rights or the policy are. A claim is now a transaction with no action, and one comparison that never holds. Under rules 6 that needs no right. It shows nothing, and without a right it does not wait in the key's queue.
Under rules 5 it needs the right to read, create or credit the record. Without any of those the next record is tried, so there the bug remained.

**Second mend.** The claims lie with [a key of their own on the payer's shard](../what-stops-a-repeat.md#a-named-batch-relies-on-nothing-that-can-be-undone). That also mends rules 5, and a different batch of that payer under the same idempotency key [pays nothing](bug-resent-rest-of-a-batch-is-called-unpaid.md).

**Third mend.** Where rules 5 deny that key, the claims lie at one that begins with the payer's account, and so has its rights. The records are only the last resort. So no right to a record moves the claims of a firm that can pay (`TestUnderRules5TheRepeatOfABatchWithNoRightToAnyRecordPaysNothingAfterAGrant`, `TestWhereAllIsShutAnotherBatchUnderOneIdempotencyKeyPaysNothing`).

**What seemed to have no fix.** Under rules 5 a firm that may name none of those keys can store nothing that a later copy would find. To look at every key that it might have named instead has no bound, and there may be none.
The only true answer left is `unknown`, for ever, to a plain mistake of rights. [That is now the answer](bug-part-of-a-batch-pays-a-new-account-twice.md), and the claims have one place.

**Cost.** A named call claims for a payer whose payments the policy forbids, too. Under rules 6 a client can leave a memo on a shard where it has no right.

**Test.** `TestTheRepeatOfANamedBatchPaysNothingAfterAGrant`, `TestTheRepeatOfANamedBatchPaysNothingThatAnotherPolicyForbade` and `TestABareClaimNeedsNoRightAndWaitsInNoQueue`.
The second mend has `TestUnderRules5TheRepeatOfANamedBatchPaysNothingAfterAGrant` and `TestAnotherBatchUnderOneIdempotencyKeyPaysNothing`.
