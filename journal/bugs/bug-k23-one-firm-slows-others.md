# K23: one firm can slow others, with no proof

> **Current.** Open. One attempt failed, and we see no whole fix.

**Found by** a model-run review of the project's record.

**How it shows.** A client locks any key that it may read, for two seconds at a time. A rogue server can also [drag within the time-outs](bug-h602-one-entry-at-a-time.md).

**Cause.** A shard that has prepared never gives up alone, and slowness proves nothing.

**Tried.** A leader with a queue began to end each lock after 200 ms, and a shard that had not voted aborted when a server asked. The marked test passed.
But against a reader that locks again at once, a payment was refused after 9.9 s, just as without the change. That was [H3220](bug-h3220-overlapping-locks.md), which is now fixed by other means.
We did not keep the change. It can only shorten each delay, and it lets any server that has seen a transaction abort it, on shards where it has no seat. So it gives one firm a worse way to do the same.

**Why no fix is whole.** A compared key must stay as it is until its transaction is decided, or the result is not serializable. A slow client or server sends the same messages as an honest one on a slow link.
Any time-out that spares the honest one is therefore the rogue's to use.

**Test.** `TestAReaderThatNeverFinishesHoldsUpNoPayment` shows that a lock ends while its decider serves. `TestAReaderWhoseDeciderIsStoppedHoldsUpNoWrite` is marked, and [has no fix](../doors-and-shares.md#verdicts-on-the-other-suspicions).
