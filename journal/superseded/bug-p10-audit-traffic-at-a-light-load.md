# P10: auditing adds over a tenth to the traffic of a lightly loaded union

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open at a few calls a second for each shard, where the only remedy that we see would slow confirmation. Narrowed at 3,000 calls a second.

**How it showed.** At 3,000 calls a second, the outside check measured 11.8% on 16 idle cores, and 8.0% on six. At fc58454 it measured 11.8% and 8.6%, so no repair caused it. At 300 calls a second it is 15%.

**With processors to spare** nothing is batched, and each call causes about three feeds that travel alone. Each had some 14 bytes of feed, and 16 of its sender's incarnation.
It now has two of those (`internal/frame/parcel.go`). A feed is unsigned and need not be true, so nothing is proven or found any later for that. The cost is a change of the protocol.
We played the outside check's scenario on one shard, at that shard's share of the load, 187 calls a second, on three cores. Its figure fell from 12.3% to 10.0%. By our own count of the frames:

| Frames | Before | After |
|---|---|---|
| Feeds alone | 6.6 | 4.9 |
| Feeds that ride with messages | 3.0 | 2.8 |
| Clients' surveys, certificates and releases, all of which follow the scenario's `retention` of 5 s | 0.9 | 0.8 |
| Marks, reports and verdicts | 0.6 | 0.6 |

The whole scenario has not been played on idle cores since. On five cores, and so in batches, it measured 7.3% before the change. Its eight gateways' surveys were 1.9 of that.

**The cause at a lighter load.** Most of the audit's bytes are then sent by the clock, and not by the call. We counted each frame of `bench --shards 32 --keys 1000` for four seconds, on four overloaded cores. These are percentages of the data:

| Frames | At 100 calls a second | At 3,000 |
|---|---|---|
| Marks: a signature on a stream's end, for a witness that has had no message for 0.7 s. About 170 bytes | 11.1 | 0.5 |
| Clients' and witnesses' reports, and the verdicts on them | 8.7 | 1.0 |
| Feeds that found no message to ride with in 0.25 s | 6.4 | 0.3 |
| Feeds that ride with messages | 3.6 | 2.9 |
| All | 29.7 | 4.7 |

Thirty times the calls brought no more marks, reports or lone feeds. At the light load all of it came to 25 kB a second, for the whole union. No answer is wrong for it.

**Why it is not fixed.** To get under a tenth there, those three would have to go about four times as seldom. They are how a result is confirmed and a fork is found. So `Confirm` would take several seconds, and a fork could undo writes for that much longer.
And a lighter load would miss the mark again.

**Tests.** `TestFeedThatTravelsAloneHasLittleFraming`, and `TestLongAuditTrafficIsUnderATenthAtALightLoad`, which is expected to fail.
