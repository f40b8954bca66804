# stale-votes-keep-a-lock: a decider's leader answered inquiries before they were made

> **Current.** Fixed.

**Who found it.** An independent, model-run test on real processes, with the script `stale-votes-keep-a-lock`.

**How it showed.** A rogue leads a transaction's decider. Before the deadline it has that shard answer the inquiries which another shard's members will make, and later gives them those genuine receipts, which say "unvoted".
A key stayed locked and all listings failed, while every shard served.

**Cause.** An errand's nonce was a counter, and steps are unsigned.

**Fix.** The nonce has 11 random bytes. So a receipt is of an entry that was made after the asking.

**Rejected.** An answer that ends nothing could also count as a miss, so that the followers are asked next. But they would only forward to the same leader, at three times the cost.
With a fresh nonce, "unvoted" means that the decider's clock is behind, and its followers replace a leader that leaves it so.

**Cost.** One draw of random bytes for each errand.

**Test.** `TestALockEndsThoughItsDeciderHasAnsweredInAdvance`.
