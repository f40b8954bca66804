# In a mild overload batches wait for seconds, and some are refused late

> **Current.** Mended. It was a case of H3242.

**Found by** an independent, model-run test, with the script `batches-are-refused-late`, in one run of three.

**How it shows.** Batches of 32 payments come at twice the capacity. As many are made as before. But the median batch can take 3 to 5 s, against 0.05 in calm, and some refusals take 8 s.

**Cause.** A batch [waits at each of its shards in turn](../../internal/session/txnqueue.go), five to seven times in all, before it reaches the gate. The gate's door sees only its own short queue.

| What was tried | Made a second | Median, s |
|---|---|---|
| Nothing | 179; 206; 202 | 1.2; 3.4; 0.9 |
| [One queue, with rooms](../rooms-for-transactions.patch) | 109; 160; 133 | 3.3; 2.2; 2.9 |
| No queues at the shards | 173, but 30 at the onset | 0.8 |
| Servers parse a stored transaction only once | 190 | 0.9 |

**Mend.** A transaction takes its place at the gate first, and waits at its shards only then. So the excess waits where [the door](../doors-and-shares.md) sees it. A wide one takes more places.

**Test.** `TestAnExcessOfBatchesIsRefusedPromptly` and `TestThreeTimesTheCapacityInTransactionsIsShedAndEnds`. Before the mend the first failed: on simulated servers, at about 1.5 times the capacity, the median batch takes 6 s, and none is yet refused after 14 s. It passes without the shards' queues. Its batches have nine actions, and not 32 payments.
At 2.3 times the capacity, two such runs also fell to 5 and 22 batches a second, where one without those queues made 63. That was not tried on real processes.
