# A named batch called its own payment a conflict

> **Current.**

An independent, model-run test found it, by the script `named-batch-calls-its-own-payment-a-conflict`.

**How it showed.** A batch paid, and a worker put another value in its record. The repeat under the same idempotency key, or nginx's own, got `conflict` and "nothing was paid".

**Cause.** A copy asked whether a record had been deleted since the call began, and not whether it had been replaced.

**Mend.** A conflict with a value that is newer than the call now counts as "not paid", like `short`. So only a first copy that has closed the call may say it. Any other says `unknown`, and points to the record's history.

**Cost.** Such a conflict takes one more claim. Its repeat is `unknown` even if it was a true conflict. The history could settle that while its values last, which was not built.

**Test.** `TestTheRepeatOfANamedBatchCallsNoPaymentAConflictWhoseRecordWasReplaced`.
