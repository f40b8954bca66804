# The excess at a busy key is refused only when its time is over

> **Current.** Mended at the second attempt. The first is kept below.

**Found by** an independent, model-run test, with the script `busy-key-refuses-late`.

**How it showed.** Payments that all put one key came at three times the 12 a second that it takes. Nearly all failed, after 9 s. Ten seconds after the excess had ended, a payment still took 54 to 79 times as long as before.

**Cause.** An attempt that meets a lock leaves the client's gate, and its retries go round that. So the gate saw an idle union, and nothing bounded the queue. Each waiter lapsed after 1.5 s and tried again: about 25 attempts for each payment made.

**Mend.** Only two of a client's rivals for a key wait at its shard. The rest [wait in the client](../../internal/session/txnkeys.go), behind [a door](../doors-and-shares.md) that tells a flood from a pool.

**The mend that was undone.** The client [counts the transactions](../a-door-for-each-key.patch) that put or delete each key, through all their attempts. A key is overloaded if its queue grows while it serves, and those whom it serves have waited for over a second. Then it admits only as many as it has lately made, and two more. Nothing new waits, and nothing is refused before that.

| At three times the capacity, one run each | Made a second | Median refusal | Delay afterwards, in times the calm one |
|---|---|---|---|
| ead48d02 | 9; 3; 3; and in turns with the last row 9 | 9.3 to 9.9 s | 73; 54; 62; 79 |
| Waiters keep their places in the union's gate | 11 | 4 ms | 1.5 |
| Rooms | 10; 8; 8 | 3 ms | 1.0; 2.7; 1.8 |
| **A door for each key** | 12; 12; 12 | 3 ms | 1.0; 1.0; 1.0 |

**Cost.** An excess that ends within its callers' time-out used to be served afterwards, and is now mostly refused. So beside [another firm's flood](bug-flood-starves-others-locks.md) of 20 s, 83% of the payments on a shared key fail, where 46 to 50% did. Those that join in the first seconds of an overload can still fail late. A transaction on over four shards has no such door, and nor has a key that is only read or added to.

**Why it was undone.** A second model-run test found that it broke plain use (`grown-pool-is-refused-for-ever`). Callers that each wait for their answer grew from 16 to 32. That passed for an overload, and each refusal renewed it, so 83% of the calls failed for as long as they kept calling. ead48d02 serves them all in 3.3 s. With the flood's figure, that is worse than a late refusal.

**What else failed.**

- *Waiters keep their places in the union's gate.* That failed 41% of the payments that did not name the key.
- *Rooms* ([patch](../rooms-for-transactions.patch)) gave the union, each shard and each contended key as many places as they had lately served. A burst of 200 then took 1.3 s in place of 0.6, and batches lost a third.
- *Judging by one key's queue alone.* A fixed number of callers that move among twelve keys were refused (`TestAWideReaderHasNoBusyWriterRefused`). The client's transactions must now have grown in all, too. That must count the wide ones as well, or `TestACrowdOfRivalsIsAllServed` has seven refused.
- *The shards' `Backlog`* was rejected on paper. At three transactions a second for each gateway it would need several seconds to find an overload.

**Tests.** `TestTheExcessAtABusyKeyIsRefusedAtOnce` fails without the mend. `TestALongQueueAtAKeyIsNoOverload` has what a mend must not refuse: a burst, a stall, callers that wait, and a pool that grows.
