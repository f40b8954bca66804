# Shards go home a few at a time

> **Partly superseded** by [checks-under-load.md](checks-under-load.md): shards no longer take turns. [H1265](bugs/bug-h1265-late-answers-taken-for-a-queue.md) was mended later.

## The problem

**H1260.** With no processor to spare, a firm's return hurt more than its death: calls waited for seconds, and thousands were refused. Eight servers with 250 seats each show it on four cores:

    ledgerwatch-lab bench --shifting --shards 666 --keys 10000 --rate 14000 --duration 35s --victim f1 --fault-at 5s --restart-after 12s

We logged each step of each change of epoch, and the delay of frames between servers. These are single runs on a busy virtual machine, so only large effects count.

| From a shard's stop, median ms | To signing | To proposing | To the new epoch | To having the base | To serving |
|---|--:|--:|--:|--:|--:|
| The firm dies, 250 shards | 25 | 37 | 292 | 194 | 115 |
| Going home, the first 84 | 29 | 115 | 251 | 226 | 250 |
| The next 44 | 32 | 118 | 298 | 1,445 | 490 |

Nobody complained, and the servers together used no more time than before. But every step passes through the one goroutine of the returning server. That made five syncs a second, where it had made fifty,
and frames waited 200 to 300 ms for it. Shards went on stopping at the pace at which their marks lapsed, whatever it could take.

## The mends

| Mend | Gain by itself |
|---|---|
| [The returning server gives shards their turns](../internal/server/member/homing.go), about twenty at once. This replaces the spreading of marks by shard number, which knew nothing of its load, and did nothing after a planned stop | On four cores, at 12,000 calls a second, a move took 0.3 to 1.4 s at the median, and 130 calls were refused meanwhile. Before, at 14,000, it was 0.6 to 2.5 s, and 1,800 to 8,400. All were home after 25 s, and not 12 |
| A server that has caught up fetches the base in one round trip, and not in three or more | Not measured apart |
| Supplied entries have their signatures checked in a batch | They were 23% of a returning server's time. The gain was not measured apart |

**H1261.** A window holds what is answered in 250 ms. On starved machines every answer takes longer than that, with no queue at all, so each window closed to a dozen calls, and the busiest shards refused.
Sixteen servers on two cores refused 6% of 8,000 calls a second, and a minute later served 19,800 of 48,000. Now windows that are not full [lend room](../internal/window/overdraft.go) to those that are.
At first all windows lent, which made a real queue longer than two old tests allow. Side by side, at 5,000 a second, that first version refused 476 calls where the old code refused 2,556. At higher rates the runs showed no difference.

**H1262.** Each shard found out about an overload by itself, by keeping a call waiting for a second. Now a line-up's shards learn it from each other. And a direct read that must take the ordered path goes first there, where it used to be refused after costing three answers.

**H1263.** A returning server was seen once to lack leaderships for over a minute. Five runs of `blackbox -only firm-returns` on the old code, two of them beside other work, took 9 to 16 s, so the cause of that one is not known.
We found one rule that gives such a wait: each stall of a server that was still catching up doubled its marks, though it had no seat and cost nobody anything. After four, it stayed out for a minute.
A mark now doubles only for a pair that was in use, or was asked to be. A server that keeps failing in its seats still stays out for up to 512 s, as it should.

A return after five minutes then showed a second cause. The server took seats while it was still replaying other shards. Its vouches lagged, so it lost them again, and 678 calls were refused.
Now it gives no turn while it is fetching in bulk, for up to a minute. The next run had no complaint or refusal, but its values were half the size, and its load ended as the first shards moved.

**H1264.** To replace a slow server paused shards for up to 3.4 s, and took 128 epochs for 94 shards. Its peers reached their verdicts a second apart. The first complaint only moved the lead, which needs the slow server too.
That work made everyone late, which cleared it. Now half a ground does once another member has complained, and the latest firm is not cleared. Two runs took 94 epochs each, and paused for 1.3 and 1.8 s.
With only the first rule, one run of two still left 38 shards with it.

## Still open

**H1265.** If all of a client's windows are full, none can lend. So sixteen servers on two cores still refused 18% of 12,000 calls a second, and served 17,800 of 28,000.
A client cannot tell late answers from other clients' queues, and [to guess](one-window.md) once nearly made a union collapse.

## Wrong guesses, and what was left

- That the council was the limit. Eight councillors spend about 200 ms of processor time on a block, which is a sixth of four cores and little of 32. A block took 20 ms when processors were free, and 130 ms otherwise.
- That closing itself is dear. Reports and wishes were 4% of the processors in the second after a death. The kernel's first touch of a young process's heap was 11%.
- That a planned stop should hand its seats over in five waves, 600 ms apart. On four cores the longest waits were 1.8 to 3.1 s, against 1.3 and 2.9 s: the waves ran into each other. It was dropped.
- That charging frames by wall time shuts honest firms out. A trace of those waits showed none, through freezes, cuts, restarts and a slow server.
- A leader still orders each copy of a request. Copies come through followers, which each need an answer, and were [1 to 3% of the calls](one-window.md) in this load.

**Tests.** `TestShardsGoHomeAFewAtATime`, `TestABusyShardIsNotRefusedBecauseAllAnswersAreLate`, `TestQuietShardsLearnOfAnOverloadFromEachOther`, `TestStallsWhileCatchingUpDoNotKeepAServerOut`,
`TestAServerTakesNoSeatWhileItIsBusyCatchingUp`, `TestASlowLeaderGoesInOneStepThoughOnePeerNoticesLater` and `TestAServerStuttersForAsLongAsItIsTheLatest`. `TestLateAnswersAloneAreNoOverload` is expected to fail.
