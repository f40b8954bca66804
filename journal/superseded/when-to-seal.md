# When to close a seal

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [beats.md](../beats.md) and [batch-interval.md](../batch-interval.md): the gap between seals has become the batch interval, and signatures are verified in batches. "An idle server" stands.

The gap that was chosen here has since become a beat, in which frames are also read ([beats.md](../beats.md)).

## The problem

A seal costs a signature and a sync, and a write, a wake-up and a verification for each of a dozen receivers, whatever
it covers. A request waits for three: the leader's, a follower's, and the leader's again. So a gap between seals buys
processor time with up to three times its length in latency.

## Options

- **At once** (efc1167): a seal closes as soon as the last one is on disk.
- **By load** (7896d47, kept): the next seal waits 2 ms for each frame beyond three that the last one answered, up to
  8 ms. A lone client never causes more than three.

The two commits differ in nothing else. The machine was a 32-core AMD EPYC virtual machine with 128 GiB and one virtual
disk, **busy with other work** throughout, so the tails say little. The small runs were taken in turn.

    ledgerwatch-lab bench --servers 4 --firms 4 --shards 33 --procs 4 --keys 250 --rate 50 --duration 5s
    ledgerwatch-lab bench --servers 4 --firms 4 --shards 33 --procs 4 --keys 5000 --rate 3200 --duration 8s
    ledgerwatch-lab bench --servers 24 --shards 2000 --rate 40000 --duration 10s

| Operations a second | | At once | By load |
|---|---|---|---|
| 50 | read median, ms | 4.8, 4.6, 4.3 | 4.9, 5.6, 5.2 |
| | server µs an operation | 10,671, 9,598, 10,272 | 9,792, 9,439, 9,398 |
| 3,200, the intended load per server | read median, ms | 5.2, 7.5, 5.0 | 16.8, 23.0, 17.5 |
| | read p99, ms | 14.8, 24.7, 27.3 | 32.9, 45.3, 31.4 |
| | server µs an operation | 1,350, 1,141, 1,310 | 852, 683, 731 |
| | disk bytes an operation | 6,968, 5,557, 6,926 | 2,240, 1,936, 2,031 |
| 40,000, one run each | read median and p99, ms | 23, 132 | 38, 293 |
| | server µs an operation | 427 | 321 |

At the intended load, waiting saves two fifths of the processor time and two thirds of the disk's bytes, and triples
the median. The measure is operations per core under a p99 of 50 ms, so waiting wins. The price falls on a few
callers that each wait for an answer: their rate is the inverse of the median.

Three gaps, three syncs and a client's own gap must fit in those 50 ms. With the machine four fifths idle, the third
command gave a median of 29 ms, a p99 of 54 ms and 414 µs. With gaps of at most 6 ms here and 3 ms (not 5) in the client
it gave 23 ms, 51 ms and 409 µs (one run each, the second of 8 s on half the keys). **Those are now the limits.** The
baseline's median at that load is 14 to 18 ms, so this is slower than it was, and still at the edge.

What nobody is told of, such as a round's second acknowledgement, gets no seal of its own before the next tick.

## How long the gap may be

Measured later on quiet machines, with `compare -rate 30000` and with 240 servers on 32 machines at 190,000 a second:

| Longest gap | Beside etcd: µs an operation | write p99, ms | 240 servers: µs | p99, ms |
|---|---|---|---|---|
| 8 ms (910d2a6; a543551) | 360, 406, 426 | 48 to 57 | 482 | 45 to 73 |
| 6 ms, and 3 in the client (f310bc8, kept) | 425, 427, 439 | 40 to 44 | not run | |
| 5 ms (4441940) | 433, 447, 449 | 41 to 42 | 510 | 41 to 68 |

No gap gives both etcd's cost and a p99 under 50 ms. The limit on latency is the condition and cost the measure, so 6 ms stays.

## The wrong guess

The first comparison set a gap of 2 ms (507c4ca) against 0.4 ms a frame up to 5 ms (34c5662), found no saving at 40,000
a second (481, 439, 466 µs against 465, 455, 483), and concluded that spacing does not pay. But it measured only 24
servers on one crowded disk, whose syncs probably spaced the seals about as widely. And at a moderate load 0.4 ms a frame
never reaches its limit: a short gap gathers few frames, which keeps the gap short.

## Other attempts on the cost of a frame

With the second command, whose runs differ by a tenth or more:

- **Writing from the sender's goroutine** (8bd7ca1, kept). Waking each connection's writer instead gave 847, 783 and
  901 µs, against the 852, 683 and 731 above. Later, on a quiet machine, it [showed no gain](../one-thread.md#three-tricks-switched-off), and nor did the cap of four processors below.
- **Tables of a key's multiples** (f3c5452, removed in 3d57ad6). A server hears from few keys, so verification can be
  all additions. In a loop that took 20 to 24 µs against 36. In a server, verification fell only from 11.2% of the
  profile to 10.2%, probably because a 161 KiB table is never in the cache. That is not worth curve arithmetic of our own.
- **Batch verification** was not built. With the tables, verification was 4% of the profile at saturation, and under
  light load there is nothing to batch without waiting.
- **Huge pages for the heap** (537db04, removed in a543551) gave 229, 231 and 238 µs against 241, 241 and 251, with 24 servers
  at 80,000 a second. Four per cent was not worth a trick that depends on how Go lays out its heap.
- **A larger heap.** 128 MiB more between collections took the collector from 5.1% to 4.0% at 4,000 operations a second
  for each server. Not kept.
- **One processor** gave 719, 456 and 709 µs, but a sync or a full form can then hold up everything else. A server uses
  four at most, and one while it is quiet.

## An idle server

Its cost is all wake-ups. After 3 s without a step it ticks and pings every 400 ms instead of every 50 and 200, wakes
early when a peer is about to count as dead, and looks at its routes only when it sends. With `ledgerwatch-lab up
--servers 24 --shards 200` and its eight gateways, over 10 s on the busy machine, by the kernel's account:

| | Of a core, mean | Worst server | Resident |
|---|---|---|---|
| 1f5a92b | 2.28% | 2.45% | 36 MiB |
| Fewer wake-ups | 0.91% | 0.95% | 43 MiB |
| And one processor while quiet (d3e777b) | 0.67% | 0.72% | 41 MiB |

An idle server's directory did not grow by a byte in 10 s. Writes to every shard of a quiet union of eight were done
1.5 s after a leader was frozen.
