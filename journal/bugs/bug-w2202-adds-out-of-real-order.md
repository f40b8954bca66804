# W2202: beside a slow clock, adds are not strictly serializable

> **Current.** Fixed.

**Found by** an independent, model-run test of the core.

**How it shows.** One member of account C's shard is 50 ms slow. A deposit to A is answered, and then one to C is sent. In about one pair of 200, A's versions have a transfer before the first, and C's have it after the second. No sum or floor is wrong.

**Cause.** The transfer's revision is its highest proposal. While it is only prepared at C, that shard's clock is still below it, and adds share the lock. So the later deposit gets a lower revision.

**Fix.** A shard goes by [the union's time](../superseded/the-unions-time.md), so the later deposit's revision is the higher.

**Left.** That time's limits. To need no clock, an add would have to wait for those that are undecided when it comes, and the first deposit's answer for the transfer. Payments between two busy accounts would then wait for each other in a ring.

**Tests.** `TestOneSlowClockPutsNoWriteBeforeAnEarlierOne`, `TestAddsKeepTheirRealOrderBesideASlowClock`.
