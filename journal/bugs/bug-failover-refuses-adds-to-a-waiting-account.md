# A failover refused payments to an account with a stalled add

> **Current.**

An independent, model-run test found it, by the script `failover-refuses-adds-to-a-waiting-account`.

**How it showed.** Adds that came during a failover of the account's shard hung for 10 s, and were refused.

**Cause.** The gateway probed a doubtful shard by reading the transaction's key. That waits for the stalled add's lock, where the new add would not.

**Mend.** A transaction's probe reads the shard's clock. It costs nothing.

**Test.** `TestAProbeWaitsForNoLock`.
