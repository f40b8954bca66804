# W2202: beside a slow clock, adds are not strictly serializable

> **Current.** Open.

**Found by** an independent, model-run test of the core.

**How it shows.** One member of account C's shard is 50 ms slow. A deposit to A is answered, and then one to C is sent. In about one pair of 200, A's versions have a transfer before the first, and C's have it after the second. No sum or floor is wrong.

**Cause.** The transfer's revision is its highest proposal. While it is only prepared at C, that shard's clock is still below it, and adds share the lock. So the later deposit gets a lower revision.

**Mends considered.** None has been tried.

- An add waits for those that are undecided when it comes. That is not enough, as the transfer may not have reached C yet. The first deposit's answer must wait too, and payments between two busy accounts would then wait for each other in a ring.
- A gateway carries its highest revision to the next shard. That orders only its own callers.
- A leader holds a write until its shard's clock has reached what two members showed when it came. That covers one slow clock in each shard, and K4 with it, but rests on clocks. It is the one to try first.

**Test.** `TestAddsKeepTheirRealOrderBesideASlowClock`.
