# One faulty payment failed its whole batch

> **Current.**

An independent, model-run test found it, by the script `one-payment-fails-the-batch`.

**How it showed.** One payment of ten was invalid, or forbidden by the gateway's policy, and none was made.

**Cause.** The batch was checked and judged as one.

**Mend.** Each payment is. Two with one record are both invalid. A forbidden one's record is read first, as an earlier call may have made it. The call fails as a whole only if all its payments do.

**Cost.** A caller that took 200 to mean that no payment was invalid must look at the results, as the manual always said.

**Test.** `TestOnlyTheFaultyPaymentsOfABatchFail`.
