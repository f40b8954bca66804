# One payee on a stopped shard stopped its payer's batch

> **Current.**

An independent, model-run test found it, by the script `one-stopped-payee-stops-a-batch`.

**How it showed.** One payment of 100 named a stopped shard. All were refused, at every repeat.

**Cause.** Those that shared its transaction shared its failure, and the wait used up the others' time.

**Mend.** A payer first probes the shards that only some of its payments need, if they seem not to serve. It waits for half the call's time, refuses those payments, and sends the rest in order.

**Cost.** Such a batch takes 5 s. Behind nginx, a payer's batch is still refused as a whole if the shard of its first record is stopped.

**Test.** `TestAStoppedPayeeFailsOnlyItsOwnPayment`.

**Rejected.** To send the doubtful payments last would change which are short, at every failover.
