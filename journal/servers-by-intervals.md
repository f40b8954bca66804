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
| The union awaits its upgrade | Entries are dated 1 | The councillors' time could take a shard beyond the earlier program's, to which the firms may still go back |

## A shard that is ahead when time starts

The councillors start above the shards that they could ask. Another may have answered a write at a higher revision, and a fresh snapshot would miss that.

| Option | Verdict |
|---|---|
| Each member notes in memory by how much its shard is ahead of its latest | Built first. It must ignore leads under 2 s, which honest intervals can differ by. It is lost in a restart, and blind once the time has caught up, though the snapshot may be older |
| No claim below the shard's clock at the switch | Would also end listings and watches of old revisions |
| **The shard's state keeps that clock, and only a fresh snapshot below it is declined** | Chosen. The client waits for that revision to pass, and takes another snapshot. Writes wait for it too |

The same is noted at each new `start` or successor. A transaction of earlier rules that commits afterwards raises it, since another shard's clock may have chosen its revision.
No shard can stop *other* shards from giving revisions below its old ones. That stays a limit of the switch.

## What the planted bugs showed

Each of these rules has a plant in the simulator. Two scenarios of numbers from the future passed with their rule taken out: the simulator ignored an order to mislead a member forwards, so they had tested nothing.
Three older plants went unnoticed once salvage mended their harm, so they now take that out too.

H3605, late advice to restore, was the simulator's fault. It told a sender of a dead peer at most every 50 ms, and dropped the news in between, which the real transport never does. A lost status ask was then awaited for 10 s.
