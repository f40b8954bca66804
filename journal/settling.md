# What a mass failure leaves to do

> **Current.** It follows [checks-under-load.md](checks-under-load.md).

## The problem

With late checks mended, calls still failed for 25 s or more after three firms of eight had returned. A thousand quiet shards took minutes to go home, and a thousand servers had never settled.

We counted each kind of frame and step at every server in each second, and took profiles. The hosts withheld up to a quarter of the time, and unevenly. So counts and shares are good, and times only where they differ by much.

## Where the time went

These are eight servers with 400 shards on six cores, at 14,000 calls a second, in the 16 to 18 s after the return. No server complained of another, and the council's blocks took 0.1 to 0.3 s. So nothing ran away any more.
But the calm union already took four fifths of the cores, and this work came on top.

| | Of the servers' time | Could it be avoided? |
|---|--:|---|
| Supplying, checking and running what was missed | about 20% | No |
| Replaying the ledgers since their checkpoints, at the start | 3% | No |
| Witnessing | about 15% | In part |
| Ticks and reports of shards in which nothing had changed | 7% | Mostly |
| The council, which took 0.4 cores before | 1 to 1.7 cores while shards move | Only by moving them together |

- **Ticks.** A shard in which anything is unsettled was ticked 20 times a second. After a mass failure that is all of them: 17,000 steps a second, against 900.
- **Reports.** Each change was repeated after 250 ms, 500 ms and so on, while answers took seconds. Three reports in five were repeats.
- **Replays.** A stand-in that had just filled had vouched for its last entries without results. It then replayed each vouch that it was shown for them from the last checkpoint, 200 times a second.
- **Round trips.** Catching up took two for each receipt that the source had kept, with 16 shards at a time. So shards went home in a trickle, for which the council took up to half of a starved core.

## The rule

**What a failure adds must go by how much was missed, and not by the number of shards or the length of the wait.**

| Change | Its gain by itself |
|---|---|
| [A stretch passes up to 16 receipts](../internal/server/member/bridge.go), as far as its entries fill one answer | In the simulator, with round trips of 1.2 s, five minutes are made up in under a minute, against 102 s |
| [Up to 128 shards catch up at once](../internal/storage/fetch/pool.go), while their answers together are under 4 MiB | In the simulator, with round trips of 2 s, 215 seats are home after 39 s. After 60 s a fifth were still away before |
| [Restless shards take turns](../internal/server/shards.go), about 32 at a tick, and nothing is repeated within half a time-out | Ticks took 1.2 to 1.5 s in each second at 24 servers, against 2.0 to 2.5. Only measured together, and with the next row |
| A witness remembers the results of entries that it ran late, and a stand-in looks once at a vouch for its own ledger | Not timed alone |

## Three firms return

This is `internal/lab/failures.sh`'s load and shape: 24 servers, 2,000 shards and 127,000 calls a second on 32 cores. The firms die 6 s apart, and return 5 s after the last. Gets are dated in both builds. The runs were in turns, and watched for 28 s.

| Build | Withheld by the host, of about 1,900 core-seconds | Calls failed for, s | Failed in all | Home after, s |
|---|--:|--:|--:|--:|
| Before | 82 | 28 or more | 32% | 28 or more |
| **After** | 48 | 14 | 8% | 21 |
| Before | 87 | 25 | 26% | 25 |
| **After** | 301 | 25 | 45% | 25 |
| Before, and a tenth of each core is taken on purpose | 500 | Void: calls failed before any fault | | 26 |
| **After,** likewise | 1 | 16 | 19% | 16 |

Two later runs of the same build, with 21 and 2 core-seconds withheld, failed calls for 21 and 8 s, or 11% and 2% in all. They were home after 24 and 17 s.

**The aim is missed:** no call should fail from 3 s on, and the p99 should be within twice the calm one after 10 s. In the best run every shard served after 5 s, and the p99 was normal after 16.
The machine is full until the returning servers have caught up, and the moves home then stop shards for up to a second each. Both are work that must be done.

## One core

Four servers with 750 shards share one core, at 50 calls a second. One is restarted. Runs in one row were side by side.

| Shards were away for, s | Before | With turns for ticks | With all |
|---|---|---|---|
| A slow minute of the host | 40 or more, twice | 39; 40 or more | |
| A quicker one | | 19 | 17; 21; 33 |

So these runs do not separate the builds from the host's noise. What differs is the shape: with all, up to 390 shards went home in five seconds, and before at most 130.

## A thousand servers

[The question](where-the-time-goes.md#the-questions-that-one-machine-has-left) was run once, with these changes and before gets were dated. The servers ran ten to a machine of four cores, with 10,000 shards and 20,000 calls a second. Each councillor shared such a machine with one server and a gateway.
The median machine was 37% busy before the fault, and 60% at the return. 300 servers, chosen at random, were killed for 45 s. No answer was wrong.

| | Shards that served, at the median gateway | Servers suspected, there and at the worst | Calls that failed | p99, ms |
|---|--:|--:|--:|--:|
| Before | 9,997 to 10,000 | 0; 0 | 0 | 96 to 121 |
| From 10 s after the deaths | 8,483 to 8,502 | Up to 293 | 13 to 15% | The time-out |
| 10 s after the return | 5,945 | 0; 181 | 8% | The time-out |
| 18 s | 9,476 | 0; 63 | 0 | 119 |
| 22 s | 9,978 | 0; 38 | 0 | 143 |
| 30 s | 9,985 | 0; 1 | 0 | 168 |
| 46 s | 9,992 | 0; 0 | 0 | 152 |

One server forked during the outage. The gateways showed it as exposed 3 s later, and nobody else was.

**The union settled, and calls were normal from 18 s on.** Two things fall short of the letter. One gateway of eight still suspected one server after 32 s, and none after 34. And at any look 5 to 30 shards did not serve, against up to 8 before the fault.
We take those to be changing epoch, since slow machines cost their servers about 25 seats a second, and did not follow single shards. A gateway's status also lagged the calls by up to 12 s.

## What failed, and wrong guesses

- **That the council's rounds time out on full cores.** Nearly all of its blocks took one round.
- **That a returning witness challenges vouches from the part of the ledger that it has missed.** It does not. A mend for that was written, and its test passed without it.
- **Giving catching up a sixth of the goroutine, and not half.** Beside the unchanged build on three cores each, 67% failed against 69%, and shards went home later. Both unions were overloaded before any fault, so that shows little.
- **Giving it a fifth, but only while peers answer late** ([patch](settling.patch)). On 32 cores calls failed for 12 and 3 s, against 21 and 8. But fewer had failed before the return too, where the builds do not differ, and the backlog drained no more slowly. So the host explains it.
  In one of those runs peers complained of 215 seats for their lag. On separate machines it would also slow a return just when the others need it.
- **Leaving out catching up, or witnessing, or both.** Those runs were void for the same reason.
