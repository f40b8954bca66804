# An overload is told by demand

> **Current.**

## The problem

[The earlier rule](refusing-at-once.md) refused a call that would wait a second. Any refusal then cut that to a tenth, so that all calls were refused until the queue was gone.
Whatever else left a queue needed an excuse, and seven places gave one. A slow spell had none: hence [H1503](bugs/bug-h1503-h1821-refusals-after-an-outage.md) and [H1561](bugs/bug-h1561-refusals-after-a-freeze.md).

## The rule

A call waits for as long as its own time-out allows. [A backlog](../internal/window/backlog.go) counts each call that comes, whatever becomes of it, against the most that it has lately served.
It keeps its queue short only once that is long and does not shrink: after half a second at three times that rate, and after five seconds at a demand that was carried before.

Gone are the excuses, but for [one about silence](bugs/bug-h3240-a-pile-taken-for-a-flood.md), as are the memory of refusals and of callers' patience, and the overload that a line-up's shards shared.

## What else was considered

| | What happened |
|---|---|
| Deadlines alone | Rejected by argument. In a flood every answer would take most of its time-out, and 7 s of work drain in 21 s at two thirds of capacity. That breaks promise 52. It is the rule for [a gateway's own queue of HTTP calls](bugs/bug-h1560-refusals-fill-a-gateway.md) |
| Each shard judges its own demand | A key that became popular while a pile drained looked like a flood. After an outage 4,676 calls failed, against 380 with the old rule. So the whole client's demand must have risen too: none failed |
| A shard foresees a wait by its own rate | That is only the share which it last needed. It refused 342 calls of a test that could all be served. It now does so only once calls have really waited |
| Each shard finds an overload alone, calls that were let in keep their places, and a Go program's wait for the client as HTTP's do | At the peak, on a host that withheld a quarter of its time, the median rose from 0.6 s to the time-out, and 1.4 million calls ran out of time. Thin shards find out too slowly. So an overload of the whole client now counts at each, and sheds calls after a quarter of their time |
| Any period in which more is served than comes brings relief | Answers come in clumps. The standing queue of a caller with a bounded pool was found only after 5 s |

## Figures

Single runs of `ledgerwatch-lab bench` with eight servers on three cores of a crowded machine, where one build varies by a third. Calls had 5 s. These are from before the mend for the peak.

| Offered a second, for 10 s | Served before | After | Refusals' p99 before | After |
|---|--:|--:|--:|--:|
| 90,000 on 64 shards | 41,913 | 57,956 | 1.1 s | 3.8 s |
| 50,000 on 2,000 shards | 20,671 | 27,820 | 3.2 s | 4.0 s |
| 4,000 payments, on two cores | 480 | 405 | 2.6 s | 2.8 s |

**Cost.** A mild overload is found later. Until then calls wait for up to three quarters of their time, and those that were let in by mistake are refused only then.

**Tests.** All earlier ones of overload and pauses, and `TestALastingLossOfCapacityShortensTheQueuesToo` and `TestAFloodIsForgottenThoughNoCallFollowsIt`.
