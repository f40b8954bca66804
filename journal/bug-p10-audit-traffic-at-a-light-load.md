# P10: auditing adds over a tenth to the traffic of a lightly loaded union

> **Current.** Open. The cause is measured, and the only remedy that we see would slow confirmation.

**How it showed.** At 3,000 calls a second, the outside check measured 11.8% on 16 idle cores, and 8.0% on six. At fc58454 it measured 11.8% and 8.6%, so no repair caused it. At 300 calls a second it is 15%.

**The cause.** Most of the audit's bytes are sent by the clock, and not by the call. We counted each frame of `bench --shards 32 --keys 1000` for four seconds, on four overloaded cores. These are percentages of the data:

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

**Test.** `TestLongAuditTrafficIsUnderATenthAtALightLoad`, which is expected to fail.
