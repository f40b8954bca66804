# H2121: the receipt of a failed swap did not show the record that came with it

> **Current.**

**Found by** the check from outside, with seed 942162453, at 13fd760d.

**How it showed.** Row 26 broke twice, amid faults.

**Cause.** This is inferred, as those two runs were not traced. A shard shows keys only until it has decided. If that answer is lost, the client reads them at the revision before, and the receipt lacks them. A scripted union shows that.

**Fix.** An attempt that has left no trace is made again instead, if there is time. One that has written, or has an idempotency key, still has a receipt for its outcome alone.

**Test.** `TestTheReceiptOfABranchThatOnlyReadsShowsItsKeys`.
