# Doors for transactions, and a share for each firm

> **Current.**

## The problem

Three scripts broke promises 38 and 52: [a busy key](bugs/bug-busy-key-refuses-late.md) and [batches](bugs/bug-batches-are-refused-late.md) were refused only after seconds, and [one firm's flood](bugs/bug-flood-starves-others-locks.md) failed the others' payments.
In the first two, transactions waited where no door saw them: at a key's shard, or in the client's queues for each shard.

**The real runs below say little about speed.** The host withheld 4 to 29% of the processors, and its disk at times took a second to sync. One program's capacity varied threefold within ten minutes. Each figure is one run.

## One door

A transaction across shards waits in two places: at its busiest key, if it has a rival for one, and at the gate. Both have [the same door](../internal/session/door/door.go).
It takes its place at the gate before it waits at any shard, and a wide one takes a place for every three shards.

The hard part is that callers who wait for their answers must not be taken for a flood. Once refused they call again, and then look just like one. That undid the first door. So:

- The door shuts only if the queue **and** the client's transactions in all have grown at four samples, 0.4 s apart. A pool that grows does so at one or two, and callers that move between keys at none.
- It opens again if the demand triples once it refuses, as a pool's does.
- It opens after 30 s in any case, and then after twice as long each time. A wrong guess thus ends. A flood that ends within about 6 s of an opening leaves a queue for up to 4 s.

| Tried, in simulated time | What happened |
|---|---|
| A rival keeps its place at the key until it is done | Two that waited for an account kept the key idle. The racers' backlog grew, and rivals for six keys made 43 to 57, against 74 |
| **It keeps it only while it waits for that shard's vote** | 74, and the racers' p99 was 1.8 to 2.5 s |
| Growth of all transactions over the whole run of samples | The start of a pool counted, and 23 of a crowd were refused |
| A transaction's age counts all of its wait in the client | No better: 52 and 70. A long queue would also outrank other clients |
| The gate keeps the shards' `Backlog`, and wide transactions skip the shards' queues | At three times the capacity, batches were refused after 6 s. They end in waves, so the gate seemed to be still opening |
| The same, with shorter periods and shedding | Worse: payments too, after 7 s |
| The new door, behind the shards' queues | 870 of 1,200 payments waited at the shards, unseen |
| The gate first, and wide transactions skip the shards' queues | A mild overload of batches still had a median of 5 s |
| **The gate first, for all** | See below |

When all attempts end together, the gate used to grow without end, since it let in as many as had just ended and some more. Batches then took 2.5 s, and lapsed. An attempt that is slower than the gate's target now earns less than one place.

| Simulated, three times the capacity | Capacity | Made a second | Refusals after 2 s | p99 from 2 s after the end |
|---|--:|--:|---|--:|
| Payments | 182 | 290 | all at once | 0.13 s |
| Batches | 54 | 62 | all at once | 0.16 s |
| One key | 15 | 15 | all at once | under 0.1 s |

The capacity is what 48 callers get, or four at the key. Larger entries serve more.

**What it costs.** A pool with more callers than can be served in three quarters of their time-out has its excess refused only then.
Shutting the door on it was tried. Its 2,000 callers then made 4,500 calls a second, their gateway took 1.5 of four shared cores, and 11 to 49% of the other firms' payments at a key failed.

A transaction that doubts a shard used to read its clock, each for itself. Beside a slow or paced shard, about 600 of a flood's 2,000 were outside the gate, and such reads used up the firm's share. They now [share one read](../internal/session/txndoubts.go).

### A gate that is too wide for slow servers

`payments-overload-collapses` still failed, with no change of epoch. Each of eight gateways let in up to 64 payments, and narrowed by one for each that ended late. By then seconds of work were under way, and nearly every attempt lapsed.
Now the gate narrows to eight as soon as more are overdue than have lately ended, and to three while attempts lapse. Its door counts a payment when it is made, since none passes while the gate narrows, and that had looked like an outage.

| Made a second | Before | After |
|---|--:|--:|
| Simulated servers that take 30, 10 and 4 a second from eight callers, offered ten times that | 39; 8.6; 1.7 | 46; 20; 8.1 |
| 16 real servers and 600 shards that take 51, at three times that | 22, with 12% withheld | 72; 62 |

In the last run, refusals had a p99 of 22 ms after 12 s. But 18% of all its refusals took over a second, and 75 epochs changed.
The script's own shape, 24 servers and 2,000 shards, idles on 2.4 of these four cores. Before this change it failed in four runs, and passed in one whose capacity came out as 3 a second. The one run after it was void. A floor of two, without the early narrowing, did not help there.
A guess at what is left: each payment keeps its record's shard awake for 11 s, which costs more than the payment.

## A share for each firm

Equal turns do not help a lock. It passes on once in about three rounds, and a flood makes rounds ten times as long. But long rounds are also what serves the most calls, so no client should keep them short all the time.

So each server [limits the rate of every firm's new calls](../internal/server/pacing/pacing.go), only while a light firm waits for locks and the server's own entries are late. It needs no new frame.
A step shows that its client has met locks by naming an unusual decider, and that it starves by its seniority. The first holds entries to twice their quickest and 32 ms more, and the second to 8 ms more.

| Tried | What happened |
|---|---|
| Holding calls in the scheduler | Rejected on paper. A firm has 16 places for frames, so the steps that release its locks would wait behind them |
| Any lock wait starts the strict limit | The others failed nothing. But one wait would cut a busy, healthy firm to an eighth |
| No least amount under way, and steps that wait for locks are held too | An account at its floor had payments refused, since its own payer counted as a flood |
| Only seniority starts it | It began 2 to 4.5 s after the flood. By then the others' own door had shut, and 11 to 16% failed |
| The peak fades during pacing | The least limit followed the limit down, to 4% |
| **Both signs** | With four servers, none of the others' payments failed, and their median was 0.17 s |

**The script itself, with eight servers, still fails more often than not.** Before any change, 46 and 64% of the others' payments failed. With both signs, 19, 20, 0, 26, 28 and 0% did, and with today's door 4 and 7%.
The worse runs were those in which the flooder's door shut, and its callers' repeats took 1.4 cores. In the last two the others' plain payments still took two to four times as long, since the calm union already used 2.5 of the four cores.

**What it costs.** The flooder made 42 to 233 payments a second in those runs, where it might have made about twice the larger figure. Some of its own payments then end with an unknown outcome.
A rogue client can avoid the limit for its transactions by feigning waits, and is then where it was before. Servers cannot give back processor time that a flooding gateway takes on their own machine.

### Pacing must begin before the others' door shuts

The simulated test passed at one latency, and failed at 11 of the 24 that lay within 23 µs of it. The others' door shuts once their queue has grown for 1.6 s, and the pacers' traces showed three reasons why they lost that race:

1. **Only a step's leader saw that its firm waited.** A starved firm sends few steps, so one server of four saw none for over 3 s. It took the whole flood meanwhile, and delayed the others as their follower. Now followers learn it too.
2. **Pacing began only after about two seconds.** The flooder's gate opens bit by bit, and entries were late long before 16 calls were under way at a server. That number is there to ignore one slow sync. Now eight are enough once entries have been late at four reviews in a row.
3. **Held attempts lapsed, and their retries passed unpaced,** since seniority counted as a wait for locks. Now only an unusual decider earns a pass.

| Simulated, at latencies 1 µs apart | Runs in which the other firm lost payments | Its p99 | The flooder made, in 12 s |
|---|--:|--:|--:|
| Before | 11 of 24 | 1.3 to 3.8 s | 943 to 2,356 |
| Only the third change | 4 of 12 | 1.3 to 2.4 s | |
| The first and third | 4 of 20 | 1.2 to 2.3 s | |
| The second, with four calls, and the third | 2 of 20 | 0.6 to 1.7 s | |
| The first, and the second with four calls | 0 of 20 | 0.5 to 1.7 s | |
| All, with four calls | 0 of 68 | 0.4 to 1.6 s | 457 to 849 |
| **All, with eight** | 0 of 68 | 0.6 to 1.5 s | 340 to 1,071 |

With eight, none was lost at 48 latencies from 0.3 to 7.4 ms either.
To count finishing steps as under way, in place of the second change, also lost none of 20. But a healthy pool would then again be paced for one slow sync.
To drop the repeats of held steps gained the flooder about a tenth, and to serve the newest first about a third. Both were left out, after 14 runs each.

**What it costs.** The flooder makes about a third less. And a smaller pool now counts as a flood, if it keeps entries late while another firm has a queue at a key.
On the test's slow servers, 64 callers that make 214 payments a second alone made 78 beside such a queue, and 204 before. The key served 14 a second, and 12 before.
Pools of 8 to 32, and all four on servers five times as fast, made exactly what they did.

**Real processes show no gain.** Side by side on a calm host, the script failed none of the others' payments in four runs with these changes, and none in four without.
Those with a lock had a median of 0.9 to 1.7 s, against 0.5 to 2.5 s, and the flooder made 177 to 190 a second, against 159 to 244. So the key's queue still stands near the length at which a door shuts.

## Verdicts on the other suspicions

| Suspicion | Verdict |
|---|---|
| `pay-overload` fails other firms' payments | **Open,** and out of CI. It held in four runs of four on four cores, and in three of six with the checker on the union's two. Each of those failed one payment of 745 to 901, an etcd STM's, with its time over |
| Payments fall to a quarter beside `gateway-abandons` | Not seen in four runs. It used to fail once in six and was never traced, so that proves little, and it stays out of CI |
| Rival transactions starve, as at the racers' seed 42 | Not seen again. Seeds 0 to 8 and 42 pass, and the slowest of eight took 4.1 s. The other 54 were not run. Honest firms can still spend their allowances |
| An account at its floor refuses late | **Open.** Of 4,000 payments at six times its capacity, 2,976 were refused at once and 377 late. Payments that wait for a lock leave the gate, and only keys that are put have a queue |
| A few stopped shards fail payments that do not name them | **Open.** An earlier trace blamed the failover. Waiting transactions now send a stopped shard one read and not one each. It was not measured again |
| Payments collapse on a crowded host | [Mended in part](#a-gate-that-is-too-wide-for-slow-servers). The runs among a million accounts were not repeated |
| A transaction whose two rounds take over 1.5 s is always refused | **No fix** within promise 63. A shard cannot tell a slow coordinator from a dead one, so a lock that must end 2 s after a gateway's death cannot wait longer for a slow one. To extend a deadline would take a signed message to each shard, which is as slow. Only the half second for lagging clocks could be gained |
| Keys stay locked while their decider is stopped, also when a rogue chose it (K23) | **No fix.** The decider may have committed and answered before it stopped. To release the key could then tear a payment, and the other shards see the same messages in both cases. A second decider only moves the problem: the decider is already three servers, and stops only beyond the promised faults |
| A payer's debit stays held by the payee's stopped shard | The same argument, once that shard decides. It does so only under contention. [With the payer deciding](contended-shards-in-turn.md), 37 of the racers' payments were refused with no fault, so that was left |
| A rogue keeps its locks' priority for six seconds | **Open.** Six seconds is what an honest transaction may wait in a crowd, and the two send the same steps. No attempt was made |
| A server prepares without limit | [Mended in part](bugs/bug-a-server-prepares-for-a-debtor.md) |
| A stalled shortfall keeps credits out | [Mended](bugs/bug-stalled-shortfall-keeps-credits-out.md) |
| Adds behind a stopped decider take six times the disk, and an account cannot be read for 100 s after a million | **Open.** No attempt was made |
