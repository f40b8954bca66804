# One busy shard, and a follower that must rejoin it

> **Current.**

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

## Measured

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
