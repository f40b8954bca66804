# Batching by a process's own backlog

> **Partly superseded** by [rounds.md](rounds.md): the same readings now choose the length of a round.

## The problem

The [batch interval](batch-interval.md) followed the load of the whole machine, read from `/proc/stat` and from one control group's quota. That was a guess, and wrong in several ways.
Work under `nice` counted as idle, so a union under `nice` never batched. Quotas of version 1, or of a parent group, were not read. Time that a host withheld counted as load.
The number of cores was read once, too, so a gateway that was given more never used them.

## What was chosen

- **The interval is 24 times the mean wait of the process's own threads for a processor,** within the same bounds as before. The kernel counts that for each thread, in `schedstat`.
  A process that uses over a quarter of its own processors batches too, as it did. Where the kernel keeps no such count, only that second rule is left.
- **The number of cores is asked again** whenever a process wants more. While it uses all that it may, Go follows changes by itself.

## The runs

`bench --shifting --keys 5000 --timeout 3s`, for 4 or 5 s, with the clients on the same five cores. Each cell has three runs, taken in turns.
**The machine was busy with tests, at a load average of 57 to 460, and those could use the same cores.** So only large differences mean anything.
*Thin* is six servers and 50 shards at 4,750 calls a second. The others are four servers and 300 shards, at 20,000 unless they say.

| Load | Interval by | Servers' µs a call | Median write, ms | Writes' p99, ms |
|---|---|---|---|---|
| Thin | The machine's load | 331, 300, 290 | 7.4, 8.7, 16 | 31, 22, 26 |
| | 8 waits | 509, 431, 497 | 3.7, 6.2, 6.5 | 9, 85, 18 |
| | **24 waits** | 418, 304, 370 | 4.7, 13, 17 | 13, 27, 30 |
| Peak | The machine's load | 100, 93, 102 | 15, 27, 27 | 79, 68, 57 |
| | 8 waits | 141, 125, 140 | 13, 19, 13 | 37, 53, 44 |
| | **24 waits** | 120, 225, 111 | 11, 3,002, 18 | 37, **3,025**, 36 |
| Under `nice -n 5` | The machine's load | 145, 138, 139 | 31, 30, 29 | 147, 107, 103 |
| | **24 waits** | 111, 103, 108 | 16, 19, 18 | 37, 44, 46 |
| 14,000, beside three busy loops | The machine's load | 108, 105, 108 | 32, 27, 31 | 85, 56, 122 |
| | **24 waits** | 111, 102, 108 | 30, 28, 27 | 68, 66, 118 |

So it mends the case of `nice`, and changes nothing beside a busy neighbour. Elsewhere it **costs about a fifth more**, for a shorter tail at the peak, and for no clear gain on the thin load.

In the peak's second run 31% of the calls failed. The load average rose from 104 to 331 during that run, which is the likely cause, but no proof.
To check, twenty busy loops were started on the five cores in mid-run. Both designs then failed calls: 15%, 28% and 13% by the machine's load, and 24%, 20% and 28% by waits. The new one may be the worse there.
No answer was wrong in any run.

A gateway that started on two cores, and was then given four, used four during an import in two runs of four. In the others it stayed on two, as did one that started on four, in one run of two, before this change and after it.
So the old limit is gone, but an import does not always make a gateway ask for more than two.

## What failed

- **Eight waits** gave the shortest medians, at 40 to 55% more for each call.
- A first version let no reading count for much more than the longest interval. It followed a surge too slowly.

## Not tried

A calm machine, 32 cores, separate machines, gateways, and a real quota. Rounds that begin by the clock. Deleting the controllers of processors and of the collector, which both stay.
