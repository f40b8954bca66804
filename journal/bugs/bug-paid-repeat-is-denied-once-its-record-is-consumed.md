# A policy denied a paid repeat once its record was deleted

> **Current.**

An independent, model-run test found it, by the script `paid-repeat-is-denied-once-its-record-is-consumed`.

**How it showed.** A transaction with a record and an idempotency key paid. The record was deleted, and the gateway's policy took the caller's right to pay. The repeat got 403.

**Cause.** [The look before a policy's denial](bug-policy-denies-a-paid-repeat.md) dropped the idempotency key if there were records, and took an absent record for "never paid".

**Mend.** It looks at the records, and then for the idempotency key. The repeat gets its first outcome, or "unknown" if that has values to show.

**Cost.** Such a denial takes one more round trip.

**Test.** `TestAPolicyCallsNoPaidPaymentDenied`.
