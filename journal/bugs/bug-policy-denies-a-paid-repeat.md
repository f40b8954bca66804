# After a change of the policy, a paid payment was denied

> **Current.**

An independent, model-run test found it, by the script `policy-denies-a-paid-repeat`.

**How it showed.** A caller lost its right to pay at its gateway, and kept that to read. The repeats of its payments got 403.

**Cause.** The policy denied before anything looked for a record or an idempotency key.

**Mend.** If the caller may read the records, or else the key that has the idempotency key, the gateway looks there by steps that can have no effect. A repeat gets its outcome, or "unknown" if that has values to show.

**Cost.** Such a denial takes a round trip, and fails while the shard is stopped. etcd's API and single writes are still denied with no look.

**Tests.** `TestAPolicyCallsNoPaidPaymentDenied` and `TestOnlyTheFaultyPaymentsOfABatchFail`.

**Rejected.** To send the transaction itself once its idempotency key is found would pay against the policy if the key lapsed in between.
