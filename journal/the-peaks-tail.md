# The tail at the peak: the index, the log's bytes and the witness

> **Current.**

## The problem

At 190,000 calls a second on 24 servers the writes' p99 was 120, 63 and 48 ms, and should be under 50. One shard answered 72,400 to 79,600 calls a second, of 80,000.
[where-the-peak-goes.md](where-the-peak-goes.md) suspected Pebble's compactions.

*Four servers* below is `up --servers 4 --firms 4 --shards 333`, loaded by `bench --shifting --keys 17000 --rate 31700 --duration 40s` on six busy cores. Each then has the load that it has at the peak. Those figures are of one run each.

## What a server writes

| Share of the log, of 512 MB on one of four servers | % |
|---|--:|
| Values | 43 |
| Entries | 16 |
| Its own log of vouches and seals | 14 |
| Versions | 13 |
| Nodes of the trie | 6 |
| Receipts | 4 |
| Rows that also go to the index: by key, by revision, garbage and states | 4 |

The index gains only 0.45 MB a second. But rows by key fall all over it, so each compaction of level 0 rewrote the whole next level, which could grow to 64 MiB.
The second compaction took a whole processor for 180 ms, on all servers at once. The device then wrote 550 MB a second, against 430 between compactions.

## What was kept

| Change | What it gains by itself |
|---|---|
| **Pacing.** Whoever writes a table rests for eight times as long as it has worked, and less as level 0 deepens | That compaction is spread over 2.7 s. Its effect on the tail was not timed alone |
| **A first level of 16 MiB** | A quarter fewer bytes from the index, below |
| **A busy log's file is reserved whole.** It had up to ten pieces when half full. An inode of ext4 lists four, and with more each sync writes and awaits a further block | In a loop of 60 KiB writes, twice: 728 and 723 µs for a sync, against 855 and 831. Processor time 248 µs against 280 |
| **A leader's vouch is logged once,** not for each follower. The batch's first parcel, mostly direct answers, is logged only for want of another | That log falls from 73 MB to 48, or 5% of all bytes |
| **A witness finds an overtaken answer's version by halving** | On the leader of one shard, `keyAt` falls from 11% of the profile to 5% |
| **An old entry's point is read without decoding the entry** | That had 8.5%. With both, the witness takes 1.5% of those servers and not 16%, at 30,000 calls a second |

No format changed, so a firm can still go back to an earlier build.

We had not suspected the witness. Clients hand in a sample of [the answers that were overtaken](asking-again.md), which are those of the busiest keys.
For each, a witness followed up to 256 links through the disk, and then gave up and replayed a segment. The longer its queue, the more links. So it took all of its fifth of the server's goroutine, in bursts of up to 20 ms.

### The index's levels

Pebble alone, in memory, was given rows like those of one server at the peak, with all sizes divided by eight. The figures are scaled back: MB written a second, and in brackets the tables that a read may consult.

| `L0CompactionThreshold`; first level, MiB; multiplier | First minute | Minutes 3 to 10 | Minutes 20 to 30 |
|---|---|---|---|
| 12; 64; 10, as it was | 1.6 (3.3) | 4.8 (4.5) | 6.8 (4.6) |
| **12; 16; 10** | 1.2 (3.6) | 3.6 (4.8) | 5.1 (5.5) |
| 12; 16; 5 | 1.3 (3.3) | 3.6 (5.2) | 3.8 (6.2) |
| 24; 64; 10 | 1.2 (6.0) | 3.2 (7.5) | 4.7 (7.6) |

We took the one that costs reads least, for the sake of data larger than memory. Smaller tables changed nothing. **The bytes do not level off.** They grow with the logarithm of the index, as long as keys are added.

With 12,800 inserts a second on four servers for 75 s, which is twice the peak's writes for each, the paced index kept up. Level 0 was at most 11 deep, and no server held over 338 MiB of its 512.

## Together

Three comparisons, each on a fresh machine of 32 cores, with three runs of each build in turns. All are at 190,000 calls a second, and **shorter than the target's minute.** A star marks the machine's first run.
*Withheld* is the core-seconds for which the machine waited for its host, of about 1,400. No answer was wrong, and no call failed unless the row says so.

| Seconds | Build | Withheld | Median write, ms | Writes' p99, ms | Servers' µs a call |
|--:|---|---|---|---|---|
| 38 | e831c772 | 14; 1; 1 | 31★; 21; 21 | 355★; 46; 48 | 99; 92; 92 |
| | That, with the first five changes | 7; 1; 1 | 22; 21; 20 | 48; 42; 39 | 92; 92; 91 |
| 25 | 05762c7a | 10; 9; 1 | 26; 25; 22 | 81; 59; 52 | 94; 93; 92 |
| | b1bdcd98, with all six and other work | 20; 23; 3 | 29★; 25; 22 | 164★; 63; 45 | 96; 92; 92 |
| 36 | 05762c7a | 207; 268; 83 | 119★; 178; 25 | 13% failed★; 6% failed; 262 | 100; 86; 89 |
| | That, with pacing and halving | 94; 179; 14 | 41; 58; 26 | 8% failed; 331; 5% failed | 95; 86; 97 |

So on a calm host the tail is 4 to 9 ms shorter. In the first comparison the device wrote 5 to 7% fewer bytes in 13 to 19% fewer requests, and at most 480 MB a second during a compaction. A call costs what it did.

**The target is still missed on a fresh machine, and on a busy host.** A first run spends 90 more core-seconds in the kernel, which we put down to touching new memory.
In the last row's third run the p99 leapt from 45 ms to the time-out after 28 s, and stayed there for seven, although the host withheld little. **We do not know why.** Its first run did the same after 29 s.
That is about when the second compaction begins, and also when the host may begin to write its own cache back. It did not recur in the next three runs of 38 s, or on four servers. Since then a flush that is waited for is no longer paced.

One shard, offered 80,000 calls a second for 8 s with 15 ms between firms. The rate counts the time to the last answer, so about 79,600 means that there is no backlog.

| | Answered a second | Median write, ms | Writes' p99, ms |
|---|---|---|---|
| 05762c7a | 76,980; 78,170; 79,430 | 190; 209; 88 | 698; 449; 402 |
| b1bdcd98 | 79,620; 79,610; 79,630 | 53; 53; 50 | 289; 293; 203 |

After the first two seconds, the later build's p99 was between 70 and 131 ms in every second.

## What did not pay

| Attempt | Result |
|---|---|
| The heap grows only into pages that another goroutine has touched, at a seventh of full speed | Four servers for 10 s, three times in turns, on a very busy machine: the writes' p99 was 374, 250 and 275 ms, against 282, 286 and 306. The medians were worse |
| Dropping the log's pages from the kernel's cache, so that a fresh machine touches fewer | Not built. Values are read from the log, so data that fits in memory would be read from the device |
| Compressing the log of vouches, or a version that refers to its entry | Not built. Each would save several percent of the bytes, but needs a new format |
| Thin batches: 16 servers at 800 calls a second each | Only profiled. Of 310 µs a call, system calls have 30% and verifying 11%. We saw nothing simple to take away |
