# Refusing the excess at once

> **Current.** H1286 is mended. [A later rule](overload-is-demand.md) has replaced the excuses and what a refusal changed, and taken up what is called open here.

## The problem

[H1286](bugs/bug-h1286-h1287-no-room-at-the-full-shape.md): a gateway that fell behind answered 1% of its calls, while the servers were well. One machine shows it, with the gateway pinned to a core:

    ledgerwatch-lab up --dir DIR --servers 96 --shards 2000
    compare -endpoints GATEWAY -connections 4 -shifting -keys 10000 -timeout 3s -duration 9s -rate 70000 -then 24000

A client refused calls only for a shard's queue, and with 2,000 shards none has one. So it began all that it was given. Its callers' pools filled, and their further calls waited in line until they had
less time left than an answer took. From then on all work was in vain. We had blamed the walks over waiting calls, but in a profile of that moment they were 14%, nearly all to expire them. Reading new calls was 44%.

## The rule

A [backlog](../internal/window/backlog.go) refuses a call when it comes, if it would wait for over a second at the rate at which the queue is served. After a refusal that is a tenth of a second.
What a stall has piled up does not count, for three times the stall. Shards, the gate for transactions and [the client's entrance](../internal/window/entrance.go) all use it.
Before, a call was refused after it had waited, and a stall of 0.9 s counted as waiting. A call that was let in is now shed only when half of its time is gone, or a fifth in an overload.

The client takes 25 ms of work from its entrance at a time, so that is where its own backlog forms. Over etcd's API a gateway refuses before it decodes the request.

## Each step

Single runs on a busy machine, with spinners beside the gateway. With an eighth of a core and 32 servers, it was offered 8,000 calls a second.

| | Served a second |
|---|--:|
| Before | 173 |
| With the entrance. Refusals took over half of its time | 849, 892 |
| And refusing undecoded, and refusing calls with under twice the latency left | 1,922 |

With a fifth of a core, 12 servers and 12,000 offered, it served 924 before and 6,833 after. Every failure was then a refusal.

## On a quiet machine

The command above, three times in turns. Only the gateway's build differed.

| | Before | After |
|---|---|---|
| Answered of the last second's 70,000 | 0, 0, 0 | 26,527; 27,251; 22,987 |
| Answered a second, over the whole run | 17,485; 48,492; 44,230 | 38,390; 37,651; 36,419 |
| Failed, and not refused as overloaded | 472,634; 136,967; 229,390 | 98; 6,338; 1,133 |
| Writes' p99 at 24,000 afterwards, ms | 85, 81, 77 | 74, 73, 76 |

**Short rounds have a price.** Until it collapsed, the old build served about a quarter more in two runs, probably by its larger batches. With rounds of 50 ms, and a batch after any sweep, refusals began no sooner.

## When the servers are short

Single runs on a busy machine, where the same build varies by a quarter.

| | Before | After |
|---|---|---|
| 16 servers on two cores, offered 54,000: served a second | 17,299 | 13,442 to 17,409, over five runs of three earlier versions |
| The same: refusals' p99 | 0.5 s | 2.6 s while a stall excused any queue; 8 ms in one run once it excused only twice its pile |
| The same union at 10,000 to 12,000: refusals' p99 | 0.5 to 1.3 s | 2.6 to 2.9 s |
| 9,000 payments offered: made a second; refusals' p99 | 1,730; 1.1 s | 1,639; 2.6 s |
| A firm dies or freezes, on five cores at 16,000 a second: failed | 0, 0 | 0, 0, 0, 0 |
| The same at 20,000, with versions before the last | 0; 1,586 | 22; 0; 5,701; 1 |

So most refusals now come at once, but those few that were let in by mistake come later than they did: at half of these runs' time-out of 5 s.

`blackbox -only surge` then ended with 41,000 calls still to be answered and 5,838 in doubt, against 13,700 and none before. So a pause now excuses no queue that stood before it,
and a shard stays strict for 5 s. Two runs then ended with 13,200 and 15,000, and none in doubt. The figures above are from before that change.
After it, on a slower host, the starved union served 10,553 of 54,000, with a refusals' p99 of 1.5 s. 24 servers and 2,000 shards on five cores served 6,779 of 45,000, against 2,646 before.

## Still open

**H1561.** With a firm frozen at 16,000 a second, the last version refused 258, 261 and 2,849 calls in three runs of five. The old build refused none in three runs beside those.
The three had a median write of 300 ms or more, and the others under 140, so the host may have left no room. [Later runs](bugs/bug-h1760-h1763-refused-after-a-pause.md) had the old build fail calls there too.

**H1560.** On one processor the backlog does not stay in the entrance. In the quiet runs refusals began only after three seconds, when the load's own line was nearly as long as its time-out. That line did not drain,
and two thirds of the earlier rate was served. Our guess is that Go runs the connections' readers only when the client's goroutine rests, so that the entrance keeps emptying.
HTTP is worse, as a refusal costs much of what an answer does. With 6,000 connections and a fifth of a core, 71 to 1,476 calls were served in each second, against 0 to 961 before.
It was normal 2 s after the end, where the old build was not after 5 s. That driver is not in the repository.

**H1265.** We tried a window's target of 500 ms, or 1 s, for as long as nothing is refused. Both make a leader's queue longer than its tests allow.
With 500 ms, the starved union still refused 4 to 6% of 12,000 a second, and served only 12,207 of 54,000. It was dropped.

## A gateway's cost among many servers

With 96 servers a gateway took 45% of its core at 1,500 calls a second, and 47% at 3,000. The batch interval follows the load, so idle time is spent on shorter batches. That may explain the 1.6 cores with 1,000 servers, which were not run again.
Sweeping connections was a fifth of the time, and writing frames a sixth. To lend a connection to sweeps only after two frames in four sweeps saved 6% in two runs, with longer waits. It was not kept.

**Tests.** `TestAClientThatFallsBehindRefusesTheExcess`, `TestAnEntranceRefusesOnlyTheExcessAndStaysShort`, `TestAnEntranceTakesABurstAndWhatAStallHasPiledUp`, `TestTheExcessIsRefusedAtOnce` and `TestWhatAPauseHasPiledUpIsServed`.
