# Where the peak's time goes: the device, and the length of rounds

> **Partly superseded** by [what-storage-costs.md](what-storage-costs.md): the stalls from second 31 come without any compaction too.

## The problem

With [rounds](rounds.md), the peak's p99 was 49 to 135 ms on calm hosts, and nobody knew what made the bad runs. Light loads had become slower than 63a61d31's.

    peak:     ledgerwatch-lab bench --shifting --servers 24 --shards 2000 --rate 190000 --timeout 3s
    thin:     ledgerwatch-lab bench --shifting --servers 48 --shards 400 --rate 38000 --keys 40000 --timeout 3s
    gateways: compare -systems ledgerwatch -shifting -keys 30000 -rate 30000 -timeout 3s

Runs were on 32-core AMD EPYC virtual machines unless they say otherwise, and each table is from another machine. No answer was wrong.
Two machines of the first four had up to half of their time withheld by the host. There the peak failed 19 to 71% of its calls with any design, and those runs are left out.

## Where the time goes

Timers in every process gave these in one run of the peak, of 40 s, in rounds of 12 ms. The host withheld 0.6%.

| ms | Median | 9 of 10 | 99 of 100 |
|---|--:|--:|--:|
| A server's step for calls | 2.9 | 6.7 | 13.5 |
| Its step for entries | 2.3 | 5.3 | 13.5 |
| A sync | 2.3 | 5.3 | **68** |
| Its step for vouches | 1.0 | 2.3 | 7.5 |
| A client's step for replies | 2.9 | 7.5 | 19 |
| From an entry to its receipt | 13.5 | 172 | 386 |
| A write, without its wait for a round | 30 | 243 | 487 |

**The typical write** makes five steps and a sync, whose medians add up to 13 ms. That is the limit for this much work on this machine, and the median of 28 to 33 ms is over twice that.
The rest is waiting: half a round to be sent, and at each hop for the next step, which the slowest of three servers often misses. About 24 cores of the 32 are busy.

**The slowest writes waited for the device.** We fitted the number of writes over 50 ms, in each 25 ms, to what else happened then. Long syncs explain 83% of them. Moving layers into the index explains 3%, and the servers' collections, the clients' and the ticks 1% each.
The 24 servers share one device and write 370 MB a second to it. In the worst seconds it took only 340 to 520, and every server was in a sync nearly all the time. Those came from second 31 on, which is when the indexes compact for the second time.
On a machine's first run the slowest writes came in the first three seconds instead, with twice the usual time in the kernel. We put that down to touching new memory.

The log has 2,460 bytes for each value of 1,040: 410 of entry, 340 of version, 230 of vouches, 220 of trie and 160 of receipt. Three copies of the values alone would be 120 MB a second. Writing much less needs another format.

A profile of servers under a like load is flat. System calls have 12%, SHA-256 9%, allocation 7%, signatures 6.5% and the collector 2.5%. Running entries has 18%, much of it at the first touch of a map or a value. We found nothing cheap to remove.

## A slow sync made the next one slower

A batch with 128 KiB of lasting rows wrote them to [an annex](hints-and-annexes.md), with a sync of its own before the log's. At the peak a round brings about 80 KiB, by arithmetic. So one slow sync made a large batch, which waited for two syncs, and so made the next batch large too.

Now the annex goes by the rows' rate, and not by the batch's size. The price is that a slow disk under a middling load has its values copied once more, in the background.

Four servers on three cores took 8,000 calls a second, of which 60% were writes, for 12 s. Their files were in memory, and each sync slept for 30 ms.

| Three runs in turns | Median write, ms | Reads' p99, ms | Writes' p99, ms |
|---|---|---|---|
| By the batch's size | 145, 144, 151 | 206, 207, 206 | 198, 200, 216 |
| **By the rate** | 91, 88, 87 | 119, 100, 83 | 209, 208, 151 |

So the median and the reads gain, and the writes' p99 does not. **We have not shown that this ends the peak's stalls,** since the device did not stall in the runs that compared the two.

## The length of a round

Threads wait 50 to 110 µs for a processor even on a machine that is mostly idle, and about 200 at the peak. No single factor turns those into rounds of 3 and 12 ms.
A round is now 40 waits long, and grows with the square of the wait beyond 120 µs. The test of a surge then failed, once its model had that idle wait too. So a reading now counts as a surge at 0.7 above the rest, and not at 1.

## More steps in short rounds

All processes changed their timetable together every 1.2 s, so that each met the same host. The new one has a server sweep for vouches in every round. A client sends later, and hears four times and not twice.

| One run each, with fixed lengths | Servers' and clients' µs a call | Median read, ms | Median write, ms | Writes' p99, ms |
|---|---|--:|--:|--:|
| Thin, in rounds of 6 ms: the old timetable | 300, 110 | 8.3 | 14.1 | 27 |
| **The new one** | 325, 124 | 7.0 | 12.5 | 19 |
| Like the new one, with vouches only on demand and three steps for clients | 294, 115 | 7.4 | 13.7 | 22 |
| Peak, in rounds of 12 ms: **the old timetable** | 81, 26 | 19.9 | 29.9 | 53 |
| The new one | 86, 27 | 18.3 | 29.1 | 52 |
| Two others with more steps | 87 to 88, 25 to 27 | 20 to 22 | 30 to 33 | 57 to 63 |

These runs, in turns, have all three changes, with the new timetable in every round. They lasted 6, 10 and 25 s, and no call failed. The first figure of each *before* is the machine's first run.

| | µs a call | Median read, ms | Median write, ms | Writes' p99, ms |
|---|---|---|---|---|
| Gateways, with their time: before | 299, 329, 320 | 6.5, 5.1, 5.5 | 12.0, 10.7, 11.2 | 37, 20, 20 |
| After | 404, 421, 403 | 3.4, 3.6, 3.6 | 7.4, 7.7, 7.6 | 15, 17, 16 |
| Thin: before | 365, 317, 317 | 8.9, 8.7, 8.8 | 14.7, 14.5, 14.8 | 32, 30, 30 |
| After | 367, 388, 371 | 7.5, 8.2, 7.6 | 12.9, 14.0, 13.2 | 24, 25, 24 |
| Peak: before | 87, 80, 79 | 20, 20, 19 | 32, 29, 28 | 70, 53, 50 |
| After | 88, 86, 87 | 17, 19, 20 | 25, 29, 30 | 48, 53, 55 |

So light loads buy their shorter waits with processors that were idle. The peak paid 9% for nothing, and **long rounds therefore keep the old timetable.**
The gateways' gain is nearly all the length's: with servers fixed at 3 ms, the timetables gave medians of 7.6 and 7.0 ms.

## Beside the last release

These ran in turns, for 5 s through gateways, 7 s on the thin load and 45 s at the peak. The host withheld 6% from the first turn of 63a61d31, 1% from today's first peak, and under 0.5% from the rest.

| | µs a call | Median read, ms | Median write, ms | Worse p99, ms | Failed calls |
|---|---|---|---|---|---|
| Gateways: 63a61d31 | 455, 448, 441 | 5.3, 3.7, 3.4 | 11.0, 7.7, 7.0 | 31, 23, 19 | None |
| Now | 400, 408, 389 | 3.6, 3.7, 3.3 | 7.6, 7.5, 6.9 | 16, 16, 15 | None |
| Thin: 63a61d31 | 455, 415, 411 | 12.7, 6.8, 6.6 | 23.5, 11.8, 11.4 | 57, 23, 21 | None |
| Now | 338, 339, 329 | 7.8, 7.5, 7.3 | 13.4, 12.9, 12.3 | 30, 30, 29 | None |
| Peak: 63a61d31 | 102, 100, 99 | 164, 25, 19 | 210, 38, 32 | 792, 351, 109 | 1,820, 0, 0 |
| Now | 84, 86, 88 | 21, 18, 19 | 31, 26, 28 | **1,182, 51, 360** | **1,911**, 0, 0 |

- **Gateways at 30,000 a second are no slower than 63a61d31,** for a tenth less. The median write is still about 1 ms above etcd's.
- **The thin load is still slower,** by 1 ms at the median and 7 at the p99. Its p99 was 24 above, so probably some process spends a while in long rounds, which have the old timetable.
- **The peak still stalls in two runs of three,** and misses every target. These runs had no timers. The third's reads had a p99 of 75 ms, which points to syncs again.
- The peak costs about 86 µs here, and 79 before on another machine. Probably some of its servers now choose short rounds. Those two builds were not run in turns.

What stands in the way is the bytes that 24 servers write to one device, and then the steps' work, which fills three quarters of the machine.

## What failed

- **Taking 40 µs off the wait,** and keeping the factor of 64. Through gateways a call then cost 559 µs, for a median write of 8.8 ms, probably since servers swung into having no rounds.
- **No rounds at all** there gave a median write of 7.2 ms for 630 µs, against about 390 with rounds of 3 ms.
- **Rounds of 4 to 10 ms at the peak,** on a machine's first run: all cost 96 to 102 µs against 88, and fell behind. On three cores, 10 ms had a worse tail than 12.
- **Longer rests for compactions** met only a crowded host, so nothing is known of them.

[The timers and the switches](the-peaks-device.patch) apply to 4ad42a4c.
