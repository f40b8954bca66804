# The first design on one machine

> **Superseded** by [verify-then-act.md](verify-then-act.md): these are runs of the first design, up to f721e62.

[performance.md](../../docs/performance.md) has the present figures, and says what the letters stand for. These runs lasted 10 s, on a 32-core AMD EPYC virtual machine and 100,000 fresh keys.
`bench` is `ledgerwatch-lab bench`, and `PEAK` is `--servers 24 --shards 2000`.

## A: one machine

`bench PEAK --rate R --duration 10s`, three runs each, with the worst last. The baseline (507c4ca) ran on another such machine. No operation failed.

| Offered | Commit | Served, worst | Worse of read and write p99, ms | Server µs an operation |
|---|---|---|---|---|
| 40,000 | baseline | 39,811 | 44, 51, 69 | 433, 488, 493 |
| | d8448d7 | 39,883 | 35, 36, 37 | 217, 224, 239 |
| 80,000 | baseline | 78,040 | 161, 182, 572 | 234, 268, 268 |
| | d8448d7 | 79,727 | 43, 44, 46 | 165, 175, 176 |
| 90,000 | d8448d7 | 89,646 | 45, 50.2, 68 | 158, 166, 181 |
| 100,000 | d8448d7 | 99,558 | 48, 49, 55 | 154, 157, 166 |
| 110,000 | d8448d7 | 109,416 | 52, 56, 186 | 154, 158, 163 |
| 130,000 | d8448d7 | 129,475 | 57, 61, 253 | 139, 146, 149 |
| 160,000 | d8448d7 | 158,825 | 76, 106, 298 | 130, 132, 134 |
| 190,000 | d8448d7 | 187,322 | 144, 554, 1,758 | 114, 118, 120 |

**The highest rate with p99 under 50 ms in all three runs is 80,000 a second**, 42% of the target. The worst tails from 90,000 to 160,000, and the
baseline's, came while the host withheld processors; the worst at 190,000 did not. The audit lag stayed under 3 s. Against the baseline, CPU is
halved at 40,000 a second and a third less at 80,000. Beyond its capacity the union refuses work and keeps serving ([overload.md](../overload.md)).

**Ten minutes** were run at 100,000 a second and not at the peak, with `--retention 35s` so as to fit the disk, and beats of 6 ms. At ce82845, once, the p99 was
**77 ms**, the cost 200 µs and the audit lag at most 2.5 s, and nothing failed. Before shards took turns at their checkpoints it was 260 ms.
With an hour's retention, 100 s gave 47 ms and 165 µs ([ten-minutes.md](ten-minutes.md)).

!Latency against load (`docs/figures/latency.svg`)
!Cost against load (`docs/figures/cost.svg`)

**The bottleneck** is waiting, and then processors. A request passes three [beats](../beats.md) of 7 ms, so the median is 24 ms even at 40,000 a second.
In each it waits for a sync, and for a processor among 25 busy processes: servers and load use about 16 cores at 80,000 a second and 26 at the peak.
A profile of a server under heavy load, in which the rows overlap ([cheaper-steps.md](cheaper-steps.md)):

| | Share | Unavoidable? |
|---|---|---|
| Replaying the other two replicas | 30% | By design, but it runs on the goroutine that also serves |
| Its own replicas' steps | 20% | |
| Sockets | 11% | |
| The log and its syncs | 9% | The syncs |
| Allocating, and collecting | 9%, 5% | No |
| SHA-256 | 7% | Yes |
| Verifying signatures | 6% | Yes |

So signatures, hashes and syncs set a floor of about a fifth of what is spent.

## C: what accountability costs

A with `--accountability=off`, at d8448d7 on the same machine. Each of three series stopped at 340,000, or at its first p99 over 50 ms.

| Offered | Served, worst | Worse p99, ms | Server µs an operation |
|---|---|---|---|
| 130,000 | 129,597 | 31, 32, 34 | 48, 51, 57 |
| 190,000 | 189,440 | 35, 38, 42 | 41, 48, 51 |
| 240,000 | 239,286 | 39, 40, 41 | 40, 40, 43 |
| 290,000 | 287,718 | 43, 49.9, 108 | 37, 38, 44 |
| 340,000 | 338,872 | 47, 50.1 | 35, 40 |

It keeps 50 ms in all three runs at 240,000 a second, so A's 80,000 is **33%, a miss**. At equal rates accountability costs two and a half to three times the CPU.
The bottleneck is A's: replay, hashes and signatures lengthen each beat and crowd the machine. [comparisons.md](../comparisons.md) says how that build flatters us.

## D: audit traffic

A's rows are the worst of three runs. The others are one run each, at f52f3be unless stated.

| Setting | `audit_ratio` | `commitment_ratio` |
|---|---|---|
| A at 40,000 (the baseline: 0.073, 0.26) | 0.047 | 0.21 |
| A at 80,000 (the baseline: 0.063, 0.18) | 0.038 | 0.18 |
| A at 190,000 | 0.030 | 0.16 |
| Uniform keys, 95 a second for each shard | 0.060 | 0.24 |
| A at 60,000, and a firm killed a third of the way | 0.039 | 0.18 |
| 128-byte values, at 40,000 | 0.18 | 0.83 |
| E, and with a firm dead (d8448d7) | 0.037, 0.032 | 0.27, 0.25 |
| F, at 20 a second for each server (d8448d7), 1,000 and 240 servers | **0.19**, **0.22** | |
| F on one machine, at 0.5 a second for each server | **0.43** | |

The aim of 5% is reached in A and E, whose few hot keys help ([who-audits.md](who-audits.md#keys-that-come-again)), but not where nothing batches. **F misses 10%**: a shard there sees two operations a second or fewer, so the seal that goes with a feed is shared by nothing.
While a server catches up, or many are away, audit traffic can be several times the data ([one-remedy.md](one-remedy.md)).

## G: one hot key

`bench --rate 10000 --hot-rate 30000 --duration 10s` at f52f3be, once: 30,056 a second on the key's shard, with p99 37 ms, and 33 ms on the other shards.
The audit lagged by its usual 2.4 s. At an earlier commit, on 24 servers and a machine busy with other work, the p99 was 1.2 s.
