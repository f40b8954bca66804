# One busy shard, and a follower that must rejoin it

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**Problem.** One shard is to carry 30,000 operations a second on uniform keys, with 15 ms between firms. None may be refused, and a follower that was away must rejoin.

    ledgerwatch-lab bench --servers 4 --firms 4 --shards 1 --uniform --rtt 15ms --rate 30000 --duration 90s --victim s3 --fault-at 10s --restart-after 10s

It had never been run. At acaeb79, on five busy cores, 31,326 operations failed in 50 s, and the follower did not rejoin until the load had stopped. Nor did it at 18,000 a second.
We logged each replica's state and its witness's a few times a second, and found one cause behind another.

Most come from one fact. Every key that is read needs a proof node, so such a shard takes a checkpoint every 20 to 50 ms, and Raft is rebuilt at each. That is about once in every round trip.

## What was mended (a1002e6)

| What happened | Now |
|---|---|
| After each checkpoint Raft sent its whole uncommitted tail again, values and all. Data was 2,220 bytes an operation, not 1,650 | The checkpoint says how far each follower has been sent |
| Raft heeds only the rejection of its latest probe, and there was always a newer one. So no snapshot was ever offered | The checkpoint says that the follower's log is too short, and each one repeats the offer |
| The returning witness fetched the segment of its *oldest* waiting message, and the stream grew faster than that | It gives up Raft's messages that are a segment behind the newest |
| That skipped join grants, and the entry of the third stream that a grant waits for | It aims at those first |
| A snapshot came 256 nodes to a round trip, about as fast as the shard changed | 1,024 |
| Writes were rationed when offers were overtaken, which began as the follower *died*. The ration was then spent for 30 s | They are rationed once the follower asks for new roots in quick succession, and until it has been level for half a second |
| With a full tail, half of a segment's 1,280 keys went on restoring its checkpoint | 2,048 keys. The largest proof that the tests can build is 5.5 MB |

The log reaches back about 500 writes, which is 80 ms here, and no snapshot arrives in that time. So the last step does need writes to wait, for two or three seconds.

## Measured then

At 006f33d, once on each of three 8-core AMD EPYC virtual machines, which also made the load and the delay. No answer was wrong.

| | Failed | Median, ms | Writes' p99, ms |
|---|---|---|---|
| With no fault, for 60 s | 0, 0, 0 | 42, 43, 49 | 56, 61, 87 |
| With the follower away for 10 s | 0, 0, **45,448** | 47, 47, 100 for reads | 2,230, 2,318, over 10,000 |

In the two good runs writes were held back 12 and 13 s after the restart, the backlog was gone 10 s later, and the skipped log was audited after 52 s. In the third, writes fell behind and never caught up.
On an older 32-core machine (EPYC family 25, at a1002e6) they fell behind from the first second, before any fault, and 91,092 failed in 45 s.

**So the follower can rejoin, and "none refused" is missed.** A shard may have about 500 writes uncommitted. This load has 6,300 a second, so it needs each commit within 79 ms, and
the leader's one goroutine is 60% busy before anything goes wrong. Offered 48,000 a second, the shard served 33,000. That leaves almost nothing with which to clear a backlog.

## What did not help

None of these was committed.

| Try | Result |
|---|---|
| A tail of 750 writes | A client has at most 256 in flight to a shard, so one firm got 2,808 writes to another's 1,800, and `TestFirmsShareOneShardEqually` failed. The two limits would have to rise together |
| Refusing a queued write after 550 ms and not 250. We guessed that retries kept the backlog alive | Offered 48,000 it served 32,200 to 33,400, against 33,000 to 33,500. Two of three runs with the fault still failed |
| Reading a busy shard's values on other goroutines. They are a quarter of the leader's time, as 100,000 values do not fit its cache | Better in one pair of runs and worse in the other, on a busy machine. It deserves a quiet one |

## A second look (d8c56aa, f7bc890)

On two other 8-core machines (EPYC family 26, at 0b488bd) writes fell behind with no fault at all: 16,564 and 44,135 failed in 40 s. We had the leader log, for each second, how long a commit
took, how full its tail and its pending results were, what it refused, and how long it slept. The limit of 500 writes turned out to matter less than how long each stayed uncommitted: 60 to 75 ms, of which 15 were the network's.

| What happened | Now |
|---|---|
| Requests were served only at the seal, up to 1,024 at once, and only after the last sync had ended. Acknowledgements waited behind them | A full input is served at once, also during a sync, and for 2 ms at a time |
| When the tail came free it was filled in one go, so it came free in one go again. The leader and the follower took turns at being idle | The queue lets 128 more calls go in each turn |
| Reads that found no room for their results were logged and refused, 10,000 a second, and were sent again. They also crowded out the writes | Reads queue as writes do, and leave half the room to writes that wait |
| A quarter of the leader's goroutine went on reading values | Other goroutines read them while the follower is asked, if an input has 64 requests or more |
| The batch interval rose to 9 ms as the machine filled, and a write waits for it three times | It is 1 ms at most while some shard commits over 2,500 entries a second |
| Supplying a snapshot made the leader take its disk for slow, and hand every lookup to another goroutine | Only its own reads count |
| A snapshot came at about 8,000 writes a second, while the shard took 6,300. Its two ends worked in turn | A part is stored while the next is on its way, and the supplier reads each page of the index once: 16 to 20 parts a second, where there were 13 |

Before any fault, a commit now takes 23 to 30 ms. Each change was judged by that log in a short run or two, and only the whole was timed in turn with the old code.

**Other loads lose nothing.** With 4 servers and 32 shards on a 4-core machine, in three runs of 60 s each way in turn, an operation took 163 to 167 µs before and 156 to 165 after at 10,000 a second, and 98 to 101 and 96 to 100 at 24,000. The waits overlapped too.

**Each server on its own machine**, 14 to 16 ms apart: the leader and the load on 8 cores each, the followers on 4. Runs of 90 s, in this order, with the follower killed after 10 s and started 10 s later. No answer was wrong.

| | Failed | Writes were rationed, after the restart | Longest wait | The backlog was gone after |
|---|---|---|---|---|
| 05b4963 | 0 | 14 s | 3.1 s | 15 s more |
| 0b488bd, before | **34,762** | 48 s | the time-out | never |
| 05b4963 | **8,833** | 14 s, and again at 45 s | the time-out | 25 s more, and then never |
| 05b4963 | 0 | 14 s | 3.2 s | 13 s more |

**So it is still missed, in one run of three.** Writes are rationed a second time only if the follower is fetching snapshots again, so in that run it must have fallen behind once more while the backlog drained.
We saw just that in a logged run with a larger tail. The leader then goes at the pace of its quicker follower, and keeps only about 500 committed writes for the slower one, which is 60 ms of them.

**All on one 8-core machine**, with no fault and in turn with the old code, 0, 0, 0 and 8,928 failed in 60 s, against 13,664 and 36,559. That costs the servers 112 to 119 µs an operation, where they took 103.
With the fault it fails every time: 7,729 and 61,739 in 90 s, and 36,996 and 70,377 just before f7bc890. The three servers, the catching up and the load take 70% of its processors, each of which then runs slower,
and the shard serves 27,000 to 31,000 a second. The leader's goroutine takes 20 to 26 µs an operation on these machines, and no part of that is over a sixth.

| Also tried, and not committed | Result |
|---|---|
| A smaller bound on every seal, 256 and not 1,024 | Commits took 33 ms, but seals and syncs still alternated, and it would cap a server of many shards |
| A tail of 1,000 writes, with the same 500 kept for a follower | The backlog drained in 18 s, in one run. But the follower fell behind again at once. Both would have to grow, and each checkpoint with them |
| A client that narrows its window at the first refusal of a call that had queued | Fewer reads were refused, in one run. No gain was shown |

**What to try next.** For some seconds after a follower is level, admit writes by that follower's progress and not the quicker one's. A rogue follower could then slow the shard for longer than it can now.
Or let a follower that is a little behind read the log from the leader's disk, which would also end the rationing. That changes the reference.
