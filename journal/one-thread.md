# A whole batch on one thread, and what else we tried on its cost

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design.

## The problem

At the intended shape a server has 800 operations a second and half a core. Its machine is crowded, its batches are small, and the median wait was twice the target
([batch-interval.md](batch-interval.md)). We built a tenth of that shape to see where a batch's time goes: 24 servers with 192 shards on three AMD EPYC virtual machines of four cores, so that every peer
is on another machine, and 19,200 operations a second from a fourth.

    ledgerwatch-lab prepare --dir DIR --servers 24 --shards 192 --hosts H1,H2,H3 --port 7000
    GOMAXPROCS=2 ledgerwatch serve …        # eight on each host
    ledgerwatch-lab bench --dir DIR --rate 19200 --keys 30000 --shifting --duration 16s

Latencies are a read's median / p99 in ms. A host's speed changed by a quarter from one minute to the next. So a small change in cost was measured *side by side*: some of each machine's servers ran each variant
at the same time, with `--uniform` and a fixed interval, and then they changed places. That repeats within about 2%. Most variants are in 038161d and f03aab1, behind the `TRIAL_` variables.

At 12 ms an operation cost about 270 µs, one signature check by arithmetic, five packets with the tunnel's, and seven switches of thread. A server allocated 18 KB for it. Each further batch cost 0.7 ms.
A batch reached the network 2.3 to 5.2 ms after its sweep began, of which 1.3 to 2.6 went on reading, verifying and replaying, and 0.7 to 1.8 on the sync.

## One thread

A batch passes through three goroutines. While a processor is idle Go wakes a thread at each hand-over, and every ordinary system call wakes its monitor thread too. On a crowded machine each of those waits for a core.
Three runs of 16 s each, in turn, with the interval fixed at 7 ms:

| | Median | p99 | µs an operation |
|---|---|---|---|
| As before | 35, 41, 42 | 94, 102, 110 | 316, 336, 349 |
| The deciding goroutine syncs and sends, without telling the runtime | 34, 34, 41 | 72, 81, 108 | 306, 312, 334 |
| The same on one processor | 32, 33, 33 | 57, 61, 61 | 296, 299, 301 |

One processor alone, with ordinary calls, saved nothing. **The last row is kept** (9898feb, [server.go](../internal/tuning/server.go)), but only while it is enough. A server takes one processor when it is batching and has needed
less than 0.65 of one for a second, its waits for the disk included. It takes several again within 400 ms of a surge, a slow disk or any long work on its workers, so catching up runs as before. Side by side it saves 7 to 10%.

**What it costs.** An idle server still uses 0.6 to 0.7% of a core (eight, for 30 s). The process does nothing else during such a sync, so a disk that stalls is now a pause of the whole server. We had refused it for that reason. But every frame, pings included, already waited for the sync, and a pause is
within what an honest server may do. With 250 shards on each server and 2,500 to 3,500 operations a second, forcing one thread was no better and no worse, so the bounds are not delicate.

## A surge

The run's p99 was still far above that of any second but the first. The load was read every 200 ms and each reading had a quarter's weight, so a surge ran for over half a second at intervals that the machine could not afford.

| | p99 of the first second | Of a run of 14 s |
|---|---|---|
| As before | 188, 212 | 99, 98 |
| Readings every 50 ms while the interval is short, and half weight for one that is far above the rest (6820725) | 86, 94 | 69, 64 |
| The same, from the second such reading in a row (d22834e, kept) | 106 | 63 |

The middle row seemed to take a collector's burst for a surge: at 1,200 a second its p99 was 17 and 22 ms against 16 and 17. The last had 17, 21 and 30 against 22, 22 and 24, at a noisier time, so neither is certain.

## Both, through gateways

The same servers, with eight gateways and `compare -endpoints … -rate 19200 -keys 30000 -shifting -duration 60s` on a machine of eight cores, at d22834e with and without the two changes, in turn. Figures are the worst
gateway's, of reads or writes, in the order of the runs. Nothing failed.

| | Median | p99 | Servers' µs an operation |
|---|---|---|---|
| Without | 45, 43, 42 | 96, 88, 84 | 287, 281, 275 |
| With | 40, 39, 43 | 75, 72, 83 | 267, 266, 270 |

That is much less than the short runs promised, and in the third pair it is nothing. **At the full shape no gain was seen.** The one run there was worse than the last, with one machine short of 29% of its time
(performance.md).

To see whether one thread was to blame, a real-time process took a fifth of each core of one of our three machines, in bursts of 1 to 7 ms. With the Go client at 0a7385a, three runs of 120 s each in turn, it was not. Nothing failed.

| | Median | Worse p99 | Servers' µs an operation |
|---|---|---|---|
| Always on two processors | 47, 49, 52 | 165, 100, 100 | 287, 287, 283 |
| On one while that is enough | 46, 50, 45 | 81, 85, 77 | 269, 270, 270 |

## When a large machine should batch

On 32 cores the interval stayed short until the machine was 65% busy. We had reasoned that so many processors seldom make anything wait. But a sync there took 1.2 to 1.9 ms, and short batches bought no time.
`bench --servers 24 --shards 2000 --shifting --keys 50000 --rate 60000 --then 85000 --duration 8s` on an AMD EPYC virtual machine of family 25, once for each figure:

| | 60,000 a second | µs | 85,000 | µs |
|---|---|---|---|---|
| Bounds of 65% and 88%, as before | 17 / 45, 24 / 82 | 335, 349 | 25 / 62, 32 / 116 | 245, 254 |
| 45% and 80% | 20 / 42 | 298 | 28 / 53 | 222 |
| 35% and 75% | 22 / 40, 23 / 41 | 275, 276 | 31 / 55, 33 / 55 | 207, 211 |
| Fixed at 2 ms, while the host withheld processors | 25 / 57 | 333 | 32 / 92 | 250 |
| Fixed at 4 ms | 21 / 37 | 274 | 26 / 59 | 232 |
| Fixed at 7 ms | 29 / 46 | 238 | 33 / 57 | 201 |
| Fixed at 4 ms, and every server on one thread | 18 / 52 | 246 | 24 / 77 | 208 |

**The bounds are now at most 50% and 80%** (aac70b3), which leaves a light load without any interval, and machines of up to 12 cores as they were. In runs of 60 s at 60,000 a second:

| | Median | p99 | µs an operation |
|---|---|---|---|
| 0b488bd | 15, 19, 25 | 34, 51, 179 | 316 to 321 |
| d22834e, in turn with that | 16, 18, 21 | 39, 49, 56 | 320 to 324 |
| aac70b3, on another such machine | 19, 21, 22 | 39, 47, 49 | 286 to 293 |

Each p99 follows how much time the host withheld, so only the tenth less processor time is sure. The price is up to 4 ms of the median on a calm host. The comparison with etcd at 30,000 a second falls just inside the new bounds, and was not run again.

## What did not pay

| Attempt | Result | |
|---|---|---|
| Tables of frequent signers' keys, with one inversion for a batch (f03aab1) | In a loop, 21 µs against 32 for one signature, but 17 against 19 in a batch of eight. Side by side, 1 to 2% | Removed, for the [second time](superseded/when-to-seal.md#other-attempts-on-the-cost-of-a-frame) |
| A profile-guided build, from four servers' profiles | Side by side, 6 to 8% **slower**, on all three machines and both ways round | Not committed, for the [second time](superseded/cheaper-steps.md) |
| Delaying TCP's acknowledgements on swept connections (038161d) | A tenth fewer packets. Three runs in turn showed 4% and a better tail; two more, and side by side, nothing | Removed |
| Huge pages for the heap (038161d) | Side by side, 2 to 4% | Removed. It reads `/proc/self/maps` again and again |
| `GOGC=300` | Nothing | |
| Shorter intervals on four cores, with the longest at 75 or 82% busy and not 65% | Medians of 34 to 43 against 39 to 41, and no better p99 | Not committed |

**Not built.** Pings, reports and certificates already leave in the same write as a batch's parcels, and commit notices with the next append. Choosing followers so that a batch reaches fewer peers would save little: a server has only four,
and by arithmetic its writes alone reach most of them in every batch. Each seal that arrives has entries that are acted on at once, so its check cannot wait for a later one. Neighbours that batch in opposite phases would make a round trip
one interval and not nearly two. On paper that is 3 ms here, once a hop's jitter is counted, and it needs machines under different loads to agree on one interval.

## Every trick in package `tuning`

Each was to go unless it showed a gain in alternating runs on a quiet machine.

| Trick | Evidence | |
|---|---|---|
| Socket calls that bypass the scheduler; a gateway's processors that follow its load; one processor for a quiet server | [gateway-pipeline.md](gateway-pipeline.md#each-trick-on-and-off) | Kept |
| Pacing callers, ballast, writing ahead, the kernel's timer | The same table | Removed |
| Sockets that wake nobody between sweeps | [beats.md](beats.md) and [below](#three-tricks-switched-off), as part of sweeping and never alone: less processor time, and no shorter wait | Kept |
| Writing from the sender's goroutine; at most four processors for a server | **Neither showed a gain** [below](#three-tricks-switched-off). The first had one [on a busy machine](superseded/when-to-seal.md#other-attempts-on-the-cost-of-a-frame) only | Still there, against that rule |
| Reading the machine's load | [batch-interval.md](batch-interval.md) | Kept |
| One thread for a batch | Above | Kept |
| Long intervals while catching up is starved, which was `hunger` | Its one good run was not repeated ([catching-up.md](superseded/catching-up.md)) | Removed in 781ee58 |

### Three tricks switched off

Three tricks lacked such runs, so d4587e4 was built four ways. Each build ran `ledgerwatch-lab bench --servers 24 --shards 2000 --shifting --rate 60000 --duration 60s --json` three times, on a 32-core AMD EPYC virtual machine (family 25) that ran nothing else.
Each round began with the unchanged build, and the other three took turns at following it. Each cell has the rounds in order. No operation failed, and no answer was wrong.

| Build | Reads' median, ms | Reads' p99, ms | Writes' p99, ms | Server µs an operation | Worst `audit_ratio`, `commitment_ratio` |
|---|---|---|---|---|---|
| Unchanged | 25, 29, 21 | 55, 76, 44 | 52, 72, 42 | 301, 293, 291 | 0.047, 0.37 |
| No cap of four processors: `serverProcs = 1024` | 21, 21, 21 | 44, 59, 44 | 42, 57, 42 | 291, 291, 292 | 0.047, 0.37 |
| No writing from the sender's goroutine: `WriteNow` returns 0 | 20, 24, 21 | 41, 53, 42 | 39, 50, 40 | 289, 295, 291 | 0.047, 0.37 |
| Every socket wakes its reader: `WakeAt` returns false | 25, 21, 21 | 64, 38, 34 | 61, 37, 32 | **313, 313, 313** | 0.046, 0.36 |

- **The cap of four processors shows no gain.** No run without it was slower or dearer than the unchanged build's range.
- **Writing from the sender's goroutine shows no gain** either, by the same test.
- **`WakeAt` shows a gain in processor time, and none in the wait.** Every run without it cost more than the unchanged build's range, and 7% more than its median. But two of the three had a *better* p99 than any unchanged run.
  When `WakeAt` fails no connection is swept, so this measures sweeping as a whole, and not the socket option alone.

The waits are weak evidence. The host withheld 0.9%, 5% and 0.2% of the processors' time in the unchanged runs, whose tails follow that order, and 0.9%, 0.6% and 0.1% over the other builds' rounds.
This is also one load on one large machine: 240 servers on small machines, a full machine and a light load were not tried. By the rule above the first two tricks should go, unless one of those shows a gain. They have not been removed.

## Wrong guesses

- *Packets are the cost, as the tunnel takes so much.* A tenth fewer changed nothing that we could measure.
- *The first tables failed only for want of prefetching and a shared inversion.* They had both this time. The library's batches use vector instructions, and ours did not.
- *A shorter interval is never worse while a third of the processors are idle.* At 6 ms and not 12, on four cores, the old code's p99 went from 64 to 159 ms.
