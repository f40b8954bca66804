# A gateway that overlaps its work, and the tricks that did not pay

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design.

Every variant here is in f73b962, behind the `TRIAL_` variables of `internal/trial`. Latencies are a read's median / p99 in ms.

## The problem

A gateway read and verified, and only then handled and sent, all in turn. With eight servers that is quick. With 240, nearly every reply comes in a frame of its
own under two signatures of its own, and every request takes a system call: at 24,000 a second, more than one processor can do.

## Options

- **Several sessions**, each with some of the leaders. Not built. Each would have its own receipts, evidence and view of the union, and `Confirm`, status and the console would have to merge them.
- **One session, in a pipeline** (33e4260, kept). The session is a quarter of a gateway's time, and sweeping is 42%. So from 48 servers on, two sweepers share the firms between them, and from 96, four.
  A firm has one sweeper, which keeps its bounds on bytes, signatures and time exact. A sweep may run while the session handles the last, and a batch of twelve frames or more is written by another goroutine.

With 240 servers at 190,000 a second for 20 s, once each, and each gateway beside its load on eight cores:

| | The gateways' medians | Their cores each |
|---|---|---|
| In turn | 49, 73, 73, 79, 93, 95, 95, 107 | 1.6 to 1.8 |
| The pipeline | 60, 63, 64, 65, 68, 75, 77, 83 | 2.1 to 2.5 |

The servers' machines were overfull in both ([batch-interval.md](batch-interval.md)), so this shows less than we hoped. In turn, the median depends on how fast the gateway's own machine is. The p99 was no better
with the pipeline (363 to 907 against 287 to 392), probably as its more frequent sends cost the servers' machines more packets. In it, a sweep takes about 0.5 ms, the session 0.2 and writing 0.3.

## Each trick, on and off

`compare -systems ledgerwatch -servers 4 -shards 32 -connections 4 -keys 10000 -duration 12s -shifting -rate 12000`, on a virtual machine of eight cores for each row, three times each way in turn.
Nothing else ran on them, but their hosts were shared: only figures in one row can be compared. The same at 1,600 a second agreed.

| | Gateway's µs, with | Without | Median, with | Without | |
|---|---|---|---|---|---|
| Socket calls that bypass the scheduler | 96 to 99 | 121 to 125 | 23 to 25 | 23 to 25 | Kept |
| Processors that follow the load | 106 to 107 | 127 to 129 | 19 to 21 | 21 | Kept |
| Our own gRPC server, against grpc-go's | 98 to 100 | 118 to 124 | 12 to 14 | 13 to 16 | Kept |
| Reading callers only once in a batch interval | 94 to 97 | 101 to 104 | 15 to 17 | 16 to 17 | Removed (092c23e) |
| 64 MiB of ballast for the collector | 97 to 98 | 97 to 100 | 10 to 11 | 8 to 11 | Removed (cfbdce3) |
| Writing receipts to the disk ahead of their sync | 107 to 110 | 104 to 111 | 20 to 27 | 19 to 25 | Removed (cfbdce3) |
| The kernel's timer for the interval (two runs without) | 99 to 101 | 91 | 11 to 14 | 12 to 13 | Removed (cfbdce3) |

- **Pacing the callers** did save 6% of the gateway's time. But a request that was read at one batch often missed it and left with the next. On a quiet 32-core machine, once each, the
  wait was 8.6 / 19 with it and 7.4 / 12 without at 6,400 a second, and 15.2 / 37 and 13.3 / 24 at 30,000. It also needed a way for a stalled reply to hurry the reader, and a method of the client's.
- **The timer** was tried on three more machines, with the same result or too much noise to tell.
- **Writing ahead** had shown a gain in a script with files five times as large as these runs made ([client-cost.md](superseded/client-cost.md)). It may yet matter where a very busy gateway shares a server's disk.
- **One processor for a quiet server** stays. An idle server used 0.58, 0.91 and 0.94% of a core with it on three machines, and 0.75, 1.25 and 1.31% without.

## grpc-go again

The rule was to keep our own server only if grpc-go misses a target. grpc-go's ran the same handlers, with 1,024 stream workers and fixed windows. At 6,400 a second on 32 cores the two were
alike, at 5.2 / 9.5, and both meet that target. Under load it costs a gateway a fifth to a third more: above, and 89 µs against 67 at 90,000 a second. That is the wrong way for the target of
half etcd's processor time, which grpc-go misses, **as ours does by less**. So ours stays. If that target is dropped, so should the server be.

## What one call costs, at 240 servers

One gateway at 23,750 calls a second, at 0b488bd, beside its load on an 8-core virtual machine (EPYC family 26). On another machine, one process stood in for 240 servers: it signs real receipts, answers each
server's calls every 12 ms, and confirms every report. It is not in the repository. The median was 18 to 20 ms, of which about 10 are the stand-ins' and the network's, and the gateway took three cores, or 125 µs a call.

| Part | Share | For each call |
|---|---|---|
| Checking signatures, in batches | 30% | About 1.6: one for each reply's follower, and one for each parcel |
| Reading and decoding replies | 17% | Every connection is read in each sweep |
| HTTP/2 and protobuf | 17% | |
| The session | 14% | Reports are under 1%: 160 frames a second, each with about 300 positions |
| The collector | 8% | About 9 KB are allocated, a third of them for checking signatures |
| Writing to servers | 6% | 0.7 frames |

We looked for work to avoid, and kept nothing.

- **Fewer frames to the servers.** A server gets 100 calls a second from each gateway, so even one frame for each of its batches would be 0.58 a call. The gateway would wait up to 12 ms for that. By arithmetic, a server would get one packet fewer in 25.
- **Checking the leader's signature later**, since TLS has already named the sender. A caller would then act on a receipt that may prove nothing.
- **Tables of each key's multiples** (a later version is f03aab1). A signature took 20 µs and not 33 alone, but 18 and not 17 in a batch of sixteen, which is what a gateway has.

| One run of 16 s each | Median, ms | Cores | Resident MiB |
|---|---|---|---|
| As it is (and an earlier run of 28 s) | 18.1 (20.5) | 3.0 | 163 |
| `GOGC=400` | 17.1 | 2.9 | 364 |
| All eight processors, always | 19.1 | 3.2 | 159 |
| Replies read every 1.5 ms, whatever the batch interval | 17.3 | 3.4 | 166 |
| All three | 17.2 | 3.2 | 348 |

None differs by more than two equal runs did, so none was given long runs.
