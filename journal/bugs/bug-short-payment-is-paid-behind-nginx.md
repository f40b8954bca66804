# A payment that was called short was paid afterwards

> **Current.**

An independent, model-run test found it, by the script `short-payment-is-paid-behind-nginx`.

**How it showed.** nginx gave up on one gateway, and sent a batch to the next, which said `short`. The payer was funded. The first copy then arrived, and paid.

**Cause.** A batch ignored nginx's name for the request, and `short` leaves no record.

**Mend.** The copies of a named batch agree, by two idempotency keys for each payer, on whether a later copy may pay or the first may say "not paid". A payment that only this copy has refused is `unknown`.
[What stops a repeat](../what-stops-a-repeat.md) has the options, the cost, and what is left.

**Tests.** `TestALateCopyOfABatchPaysNothingThatWasCalledShort` and `TestACopyOfABatchTakesOverButCallsNothingUnpaid`.
