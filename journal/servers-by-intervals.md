# Servers go by the councillors' time

> **Current.**

**The problem.** Servers kept the union's time among themselves, in pings and on their disks. Each mend added a case, and 63a61d31 still had two wrong answers (W2940, W3565) and four stalls (H3301, H3460, H3580, H3581). All came from one cause: a server had to guess what absent servers had given out.
Now a server only reads an interval from the councillors. The timekeepers, the held receipts, the clocks in pings and the time on disk are deleted.

These choices were argued, and checked by scenarios. None was measured against its alternative.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A call's floor is above the leader's latest | It waits in a queue of its own, for each firm | In the main queue, one gateway could delay its firm's other clients by 2 s. A tolerance lets it delay everybody |
| What wakes a member that waits | An alarm, at the moment that its latest gets there | The next tick is up to 50 ms away. Two servers' intervals differ by about 2.5 ms, which is 0.5% of the time between polls |
| A leader has no latest | It dates entries 1, which moves no clock, and holds writes | Stopping altogether would end receipts, so members would replace each other in vain, and gets would stop |
| One member lacks the time | Its pings say so, and peers that have it complain after a second | A leader without time would otherwise be noticed only by its shard's clock, after several seconds |
| A `recover` is dated ahead | Under rules 5 it no longer raises the shard's clock | Every answer would wait for the drafter's wall clock, for up to an hour |
| Earlier rules left a shard over 2 s ahead | It takes no writes until the time has caught up, and makes no claim within that stretch | A fresh snapshot would miss writes that were answered before the upgrade |

**What is left.** A member keeps that stretch only in memory, and does not notice a lead of under 2 s. The start of the councillors' time, above the shards' clocks, is the main defence.
