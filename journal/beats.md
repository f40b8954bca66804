# Hearing in beats

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: Partly superseded by [batch-interval.md](batch-interval.md): the fixed 7 ms has become an interval that follows the load. Reading all connections at once stands.

Figures are from 32-core AMD EPYC virtual machines. *Small* is `ledgerwatch-lab bench --servers 12 --shards 1000` on 16 of the cores
of one that was busy with other work. *Quiet* is `--servers 24 --shards 2000 --duration 10s` on one that did nothing else.

## The problem

Servers used 16 to 22 cores at every load, and we had put that down to what a seal costs ([when-to-seal.md](superseded/when-to-seal.md)).
Then we ran next to no load: at 4,000 operations a second, twelve servers still used 7.4 cores. At 800 a second for each server, the
intended load, `perf record -g` showed what Go's own profiler cannot see:

| | Share |
|---|---|
| The kernel | 32% |
| Go's scheduler, finding and waking threads | 12% |
| Go's monitor thread, which polls every 20 µs after each wake-up | 8% |
| Verifying, at about 65 µs a signature where a loop takes 36 | 12% |

Seals were already 6 ms apart, but *frames* were not. Each woke a thread for its connection, and then the serving goroutine, and
ran reading, verifying, stepping and replaying once, on a processor that had just been asleep. All that haste bought nothing, since the
answer then waited for the seal.

## Options

- **A goroutine for each connection, at once** (5d3a0fe, the loser).
- **Beats** (24e3dcf, kept). A busy member sleeps for 6 ms, reads all its busy connections on one goroutine, verifies their signatures
  as one batch, and answers under one seal. The kernel is told to wake nobody for those sockets meanwhile (`SO_RCVLOWAT`).
- **One processor**, so that there is nobody to wake: no cheaper than four once there were beats (560 against 501 µs), and at
  40,000 a second its p99 was 173 ms against 70.
- **Syncing and sending on the serving goroutine**, to spare one more hand-over: 450 and 492 µs against 465 and 496, side by side.
  That is 2%, and a slow disk would stop the audit. Not committed.

| | Before | Beats |
|---|---|---|
| Small, 9,600 a second: µs an operation | 833, 870 | 497, 492 |
| read median and p99, ms | 16, 27 | 19, 30 |
| Small, 40,000 a second: µs | 253 | 239 |
| Quiet, 80,000 a second (90bb033, with [cheaper-steps.md](superseded/cheaper-steps.md) and the client's beats): µs | 252, 253, 260 | 188, 188, 191 |
| p99, ms | 71, 95, 248 | 41, 42, 43 |
| Quiet, 130,000 a second: µs | 167, 168, 172 | 148, 148, 152 |
| p99, ms | 303, 370, 1,377 | 61, 61, 62 |

The gain is largest at the load that the store is meant for, and it costs 3 ms of the median there. A lone client is served at once,
as before: beats begin when a seal answers more than three frames, and end after eight that do not. Eight other workloads, from 50
operations a second to values of 690 KB, 64 clients and writes alone, were run side by side with the old code. None cost more than 1% more, and the
one worse tail was 15 ms against 13, for reads of the largest values.

## How long a beat

Two quiet runs of 10 s for each, in turn, at 01e43ce with the beat changed. Each cell has the server's µs an operation, and then the worse of read and write p99 in ms.

| Beat | Quiet, 110,000 a second | `compare`, 30,000 | `compare`, 60,000 | 240 servers, 190,000 |
|---|---|---|---|---|
| 4 ms | | | | 262; 78 to 104 |
| 6 ms | 171, 175; 52, 55 | 197, 182; 41, 40 | 140, 127; 86, 77 | 229, 214; 47 to 82, 39 to 55 |
| 7 ms | 173, 162; 78, 54 | 179, 164; 43, 41 | 121, 120; 91, 81 | |
| 8 ms | 159, 158; 58, 61 | 182, 177; 49, 47 | 118, 112; 87, 84 | 186; 39 to 49 |

The last column is at dee0636 on 24 five-core machines 2 ms apart, and its p99 is the range over eight loading hosts. The host withheld processors during the first runs at 7 ms.

**7 ms was kept** (d8448d7). On one machine only `compare` at 30,000 stayed under 50 ms, and there 7 was the cheapest, while 8 left as little as 1 ms to spare.
The margins are small for two runs, and on separate machines 8 did better than 7 later did (performance.md).

## What one goroutine must never do

With a goroutine each, a hostile peer wasted only its own. Now one goroutine reads for many, so a connection is only *lent* to it,
and goes back for anything unusual: a large frame, a rare type, a bad one, a full line in the lobby, or its firm's share of bytes or signatures.
The old path, with its waiting and turning away, is therefore still the only one that a flood meets.

Reading the TLS code showed a trap. A peer can make `Read` write, by a bad record or a key update, and that write waits for any other
that is stuck because the same peer does not read. So a sweep takes the connection's write lock or leaves it alone, and
fails such a write (`TestASweepNeverWaitsForAPeer`).

We first bounded a sweep by the bytes of frames, and a review found that to be no bound. A peer may change its TLS key fifteen times for
each byte. Eight frames of 10 KB, sent so, held one sweep for 4.8 s, and with it every seal. Since 52948ba a firm has 4 ms
of each sweep, and the longest in the same trial took 4.3 ms (a busy machine; `TestASweepLeavesCostlyRecordsToTheirConnection` is a smaller one).

Frames are decoded as if their signatures were good, and nothing is acted on until the batch is verified. A server that logged a forged write
could be convicted, so the batch must agree with the verifier on every signature that a key holder can craft. R6's cofactored rule was chosen for
that, and every case of `keys`' tests now runs both ways. A bad signature has all frames decoded again, singly, and keeps its sender out for 10 s.

## Wrong guesses

- *Encoding a batch's frames before sending any is harmless.* It went round the bound on a peer's queue, and a client that asked for 6 GiB and read
  nothing took a server to 5 GiB. A long test noticed, and 0a7f2a4 mended it. A review also found that TLS key updates could hold a sweep for seconds (52948ba).
- *Batches are not worth building, as there is nothing to batch without waiting.* We were waiting anyway.
- *A Checker needs to remember only the last moment's signatures.* We cut its memory to 8,192, and so made a server verify its own
  full forms from scratch. A check from outside then found catching up after an outage dearer than the serving had been, with 45% of it in
  single verifications. The memory now grows to 65,536, and full forms are checked in batches too (14c34ff). After a server was away for 12 s
  on four cores, tails were back to normal in 4 s and not 5.
- *A late audit should get 20 ms at a stretch once it is 20 ms late.* On a crowded machine a scheduler's delay is enough for that, and
  the p99 then went to 400 ms. It now gets a quarter of its lateness (14c34ff).

## Where the time goes now

At 130,000 a second on the quiet machine, timed inside four servers. A request passes three beats, and waits for each to come.

| ms | Read and verify | Step | Serve, replay and seal | Sync | Send |
|---|---|---|---|---|---|
| Median | 1.0 | 1.1 | 1.6 | 1.1 | 0.3 |
| p99 | 3 to 5 | 4 to 6 | 7 to 8 | 6 to 7 | 1 |

The tails are the kernel's: 30 to 50 threads are runnable on 32 processors, and one that is woken waits for another's slice of 3 ms.
Shorter slices (`sched_setattr`, at 0.1, 0.5 and 1.5 ms) gave a p99 of 152, 102 and 82 ms at 150,000 a second, against 122, 128 and 872
without, one run each. That is within the noise, and was not committed. Nor was `GOGC=300`: 140 and 152 µs against 140 to 150.
