# A named batch paid again once its record was deleted

> **Current.** Mended.

An independent, model-run test found it, by the script `named-batch-pays-twice`.

**How it showed.** A batch paid, and a worker deleted the record, as from an inbox. The caller's repeat under the same idempotency key paid again. So did nginx's own repeat of a call that was sent once.

**Cause.** Only the record stopped a later copy from paying, and a record can be deleted.

**Mend.** A named call pays only while the record has been absent since the call began. [The rule, and the options](../what-stops-a-repeat.md#a-named-batch-relies-on-nothing-that-can-be-undone). A copy that finds the record deleted says `unknown`, and why.
The same tester's lead was true as well: a payment that its transaction found `invalid` kept the call from closing, so the short ones were `unknown`. No copy can make such a payment, so it no longer counts as open.

**Cost.** A copy that is not the first reads each record before it pays, and the head of each absent one's history. Under rules 5 each transaction of a named batch also leaves an idempotency record on each of its shards.

**Under rules 5** a race outlasted this mend, and has [one of its own](bug-raced-copies-of-a-batch-pay-twice.md).

**Tests.** `TestTheRepeatOfANamedBatchPaysNothingWhoseRecordWasDeleted`, `TestAnOvertakenCopyOfABatchPaysNothingWhoseRecordWasDeleted`, `TestAnOvertakenCopyOfABatchPaysNothingThoughItIsSplitOtherwise` and `TestAnInvalidPaymentLeavesANamedBatchsOthersShort`.
