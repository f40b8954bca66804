# The budget of a call, and trials that halved it

> **Current.** The figures are of 63a61d31. [What the fifth rules added](the-deciding-goroutine.md) was measured later.

## The problem

The peak missed its 50 ms, and earlier runs on separate machines had had too few cores to say why.

| | Median read; write, ms | Worse p99, ms | Servers' µs a call |
|---|---|---|---|
| 24 servers, 2,000 shards, 190,000 a second; three runs on a calm machine | 24 to 47; 38 to 66 | 382, 336, 156 | 102, 95, 101 |
| The same on a host that withheld 19 to 47% | **26 to 58% of calls failed** | | 113 to 146 |
| The *thin load*: 48 servers, 400 shards, 38,000 a second, which is the intended rate for each server; once | 6; 10 | 28 | 439 |
| Eight gateways at 31,000 a second, with etcd in brackets; once | 4.5; 9.8 (8.0; 6.8) | 36 (82) | 412 with gateways (292) |
| The same at 64,000 | 13; 28 | 189 | 213 with gateways |
| A prototype with no trie, index or history, at half the size | | 21 | 48 |

On the crowded host only 31 to 54% of gets stayed direct. So lateness sends reads down the dearer path just when there is least room.

## Was it for want of cores?

No. In one run of 390 s at 190,000 calls a second, 240 servers had a core each on 120 machines, and 32 gateways three each. The hosts withheld 6% at the median and up to 55%. The network was a tunnel.

| Seconds | p99 of reads; writes in a gateway's median second, ms | Slowest call at the median gateway | Shards away from home |
|---|---|---|---|
| 75 to 148, with no fault | 156; 221 | 1.7 s | about 100 |
| 149 to 156, as a firm dies | 279; 410 | 1.3 s | 824 |
| 160 to 258, while it is down | 197; 238 | 1.5 s | about 800 |
| 260 to 320, as it returns | 172; 221 | 2.6 s | 62 after 30 s |

No answer was wrong. One gateway fell behind and failed 16% of its calls, and the other 31 failed none.
A server used a quarter of its core, and the median machine was 37% idle. Yet the median get took about 43 ms, where a bare TCP handshake took 5 (p99 56).

- Most of that wait seemed to be our own. The batch interval followed the whole machine's load, withheld time included, and there reached 20 ms at a server and 10 at a gateway. On two cores at 1,500 calls a second, a cap of 1 ms took the median write from 12 ms to 6.6.
- Among 120 machines some are always slow, and each call waits for the slowest of three. With no fault, a few shards were between epochs at most looks.
- Idle, the servers took 18 cores, and their machines sent 690,000 segments a second, counting the tunnel's own. Loaded, they took 59.

## The budget

This is half the peak on 16 cores. The limits are estimates, from counts and hot loops.

| Servers' µs a call | Measured | Limit |
|---|--:|--:|
| Signatures; SHA-256; TLS | 8.4; 6.2; 3.2 | 6.0; 3.1; 0.8 |
| Sockets; writing and syncing the log | 6.5; 9.5 | 4.7; 3.5 |
| Go's scheduler; its collector and allocation, of 10.6 kB in 48 objects | 6.1; 9.4 | |
| Looking for a rival of each stored version; other rows and compaction | 4.6; 3.5 | |
| The witness's answers to doubts | 6.9 | |
| Trie and checkpoints; look-ups; running and storing entries | 4.1; 4.9; 8.5 | |
| Encoding and copying; all else | 5.9; 10.0 | |
| **All** | **98** | **18** |

Writes are three quarters of it. Each write takes 0.88 entries, with three vouches each. A gateway takes 54 µs more, and a Go client 30.

The tail was mostly Pebble's reads on the deciding goroutine. Of the slowest 1% of writes, 95% met over 4 ms of a witness's work, and 93% as much of a checkpoint's. A median write also waited out four batch intervals.

## Trials

These were throwaway patches that only show causes, and met no rogue. The adaptive interval turned every saving into shorter batches, so costs are compared at a fixed one.

| Three runs each, in turns | µs a call | Writes' p99, ms |
|---|---|---|
| Unchanged | 97, 97, 97 | 112, 74, 53 |
| A fixed interval of 6 ms | 88, 88, 83 | 84, 61, 54 |
| **F:** that, with doubts answered from memory, and no look for rivals in copies that never fetched | 80, 77, 79 | 41, 38, 40 |
| F, with an index in memory and sorted runs, as a bound | 78, 78, 71 | 65, 97, 39 |
| F, with 12 shards, to stand for one ledger for each three servers | 58, 58, 62 | 49, 46, 47 |
| F, with rounds that begin by the clock | 73, 69, 71 | 52, 87, 55 |
| All of those, and never on one processor | **56, 52, 54** | 160, 28, 28 |
| F, with gets that ask two members; or one. Both are unsafe, and only bounds | 74 to 78; 63 to 69 | |
| F, with `O_DIRECT` for the log; or a profile-guided build. **Both lose** | 84 to 88; 84 to 87 | |

A profile-guided build moves SHA-256's state to the heap. A log on tmpfs misleads, since reserving a file there touches its pages. Through gateways all the trials together gained only a fifth, for no known reason.

## What the trials point to

1. Nothing on the deciding goroutine should read the disk, or run for over a millisecond.
2. A process should batch by its own backlog and a target for the wait, and not by the machine's load.
3. Costs should go by servers and not by shards: one statement, one stored record and one receipt's proof for all that three servers do in a batch, and idle shards asleep.
   A seat costs 75 µs a second. A lookup by prefix takes 219 ms among 2,000 shards, and 1.6 within a tag. Forgetting transactions takes reports between all pairs of shards.
   One ledger for each three servers gains much among 24 servers and little among 240, so judge each change on the thin load too.
4. Then come allocation, hand-overs between threads, and the gateway.

These were proposed for slow machines and overload, and not tried:

- A get could do without a late member that has promised to sign no successor for a few hundred milliseconds. That puts a timer into the argument for fresh reads, and can lengthen a failover. It needs a model with paused processes first.
- A slow leader could hand its lead to a follower before it loses its seat.
- Some forty mechanisms control flow. Most take delay for their signal, several cause it, and their shares of the deciding goroutine add up to more than all of it. One scheduler in each server could replace them, with calls that carry their deadlines and replies that carry credit. The simulator cannot find a collapse until it charges time for each frame.

Placement also ignored sites. Killing each firm's first server of two stopped 64 shards of 128. With each firm's first ten of thirty in one building, 650 of 2,000 shards had all three copies there.
