# A batch ignored its idempotency key

> **Current.**

An independent, model-run test found it, by the script `batch-ignores-its-idempotency-key`.

**How it showed.** A payment was `short`. The payer was funded, and the same request under the same idempotency key paid.

**Cause.** Nothing read the header.

**Mend.** The key names the call, as [nginx's does](bug-short-payment-is-paid-behind-nginx.md). A repeat hears `short` for each payment that was short or denied, and a different batch with the same first record is invalid.

**Cost.** One or two more round trips for each payer. If the first copy did not end, a repeat pays what it can, and says `unknown` for the rest until it has a new key.

**Test.** `TestALateCopyOfABatchPaysNothingThatWasCalledShort`.

**Rejected.** To refuse the header would break callers that give every write one, as the manual advises.
