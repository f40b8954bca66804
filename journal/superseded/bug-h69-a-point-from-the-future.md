# H69: a follower could still have a client refuse a sound shard

> **Superseded** by [bug-w2-a-shard-that-went-back.md](bug-w2-a-shard-that-went-back.md): the point is now in the reply, which both firms sign.

**How it shows.** A follower brings a true result, and signs its acknowledgement anew with the point that the log will have after the next write. It knows that point if its own firm makes the write.
The client's next read is answered before the write, and the answer is slow. The write is then made, and an honest holder says that its log passes through the point.
When the answer arrives, the client takes the shard to have [gone back](bug-w2-a-shard-that-went-back.md). Everyone stays trusted, so that client refuses the shard until a waiver. No data is lost, and no answer is wrong.

**Cause.** A holder's word shows that the point is committed now, and not that it was when the claim came. But the claim was written into the milestone that calls under way already refer to.
So they were held against a point that the shard reached after they began.

**Fix.** A claim that is borne out makes a new milestone, so a call is held only against what was known when it began.

In its first form, calls under way then missed that the old milestone had been confirmed. Each now looks for itself.

**Tests.** `TestAPointFromTheFutureHasNoSoundShardRefused`, `TestACallUnderWayIsHeldAgainstAResultThatIsConfirmedMeanwhile`.

**Cost.** None.

**Attacked since.** The slow answer took 0.1 to 4 s, under further reads and writes, while one, two or all replicas or the client restarted, or the leader lost its disk or was cut off. In none of 28 runs was the shard refused. They are not kept.
