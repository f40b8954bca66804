# Many shards, each with few calls

> **Current.**

## The problem

At 190,000 calls a second on 24 servers, a server has 250 seats and runs 5,000 writes a second, so nearly every entry holds one. At 9a4f7696 a call cost about 100 µs of servers' time.
A prototype with the same signatures and syncs, and no trie, index or history, costs 53. And every ten seconds the p99 rose from about 80 ms to a second or two.

Profiles by `perf` were flat: the collector had a tenth, and no function of ours over 4%. Simple lines were dear, such as the first look at a shard's state.
On our crowded virtual machine a load from memory took 200 to 580 ns. So the cost is mostly the number of objects that a call touches.

## What was kept

A *share* is of a server's profile. *Side by side* is two unions at once on three cores, with and without one change, each under
`bench --shifting --servers 4 --firms 4 --clients 2 --shards 200 --keys 10000 --procs 3` at 5,000 or 6,000 a second for 25 s. Two equal unions differed by 3%, and single runs by up to 6%.

| Change | What it gains by itself |
|---|---|
| Each shard's checkpoints have their own phase, and their receipts are passed on at once | No time. The stall every ten seconds is gone |
| A calm shard is ticked four times a second, not twenty | 10% side by side, once |
| Huge pages for the heap, fetched ahead on another goroutine | 2, 4 and 7% side by side; in one short run, a loss of 4% |
| Up to 256 MiB of garbage between collections | The collector's share falls from 10% to 1%. Side by side, with huge pages: 10, 10 and −3%. It doubles a small server's memory |
| A copy's state row is not written with each entry | 3 to 4% side by side, three times; in one short run, a loss of 6% |
| A swapped vouch is compared in memory, not sought in the log | It had a share of 4% |
| One receipt a second for followers, not 2.5; no empty entry in a busy shard | Storing those receipts had 3.7%. Not measured alone |
| A new value takes the old one's place in the cache | Reads of the disk fall from about 2.5% to 1% |
| One search of a layer for each row; fewer allocations; a third as many compactions | Each had a share of 1 to 3%. Not measured alone |
| The longest batch interval is 6 ms, not 12 | It **costs** 17% side by side, at 1,500 calls a second for each server, and takes 15 ms off a write's median |

Together with direct reads, on 32 cores, in three runs of 15 s each, in turn:

| 190,000 a second | Median write, ms | Worse p99, ms | Failed | Servers' µs a call |
|---|---|---|---|---|
| 9a4f7696 | 185, 43, 54 | 2,122, 651, 652 | 271,740, 204, 3,105 | 110, 99, 102 |
| 1671f43b | 32, 27, 25 | 236, 112, 100 | 0 | 94, 95, 94 |

The host withheld processors during the first run of 9a4f7696.

## What was taken back

In e366913c a sync kept its processor whenever the server had three, and so did reads of the log. The share of Go's monitor fell from 4.7% to 1.4%.
We compared that with a build that never holds one, in runs of 12 s, in turn. Each cell is the worse p99 in ms, and the servers' µs for a call.

| | Holding | Not holding |
|---|---|---|
| 190,000 a second, twice | 433, 95; 88, 91 | 63, 93; 62, 93 |
| With `--client-procs 16` | 65, 90 | 81, 91 |
| And `--procs 6` | 97, 87 | 95, 91 |
| 140,000 a second | 52, 118 | 44, 122 |

The host withheld more from the holding runs, so this is not certain. But the slowest waits are what misses the target, and a held processor also holds up the collector.
Only a server that is on one processor holds it now, as before. More processors for the clients or the servers did not help.

## A still shorter interval

72e2a690 ran three times in turn with a copy whose longest batch interval was 4 ms, and not 6 for servers and 5 for clients. Each run was 10 s at 190,000 a second.

| Longest interval | Median write, ms | Worse p99, ms | Failed | Servers' µs a call | Seconds that processors waited for the host |
|---|---|---|---|---|---|
| As it is | 65, 35, 30 | 770, 76, 66 | 4,143, 0, 0 | 100, 93, 93 | 24, 18, 13 |
| 4 ms | 31, 33, 35 | 88, 77, 89 | 0 | 96, 96, 96 | 12, 13, 19 |

Apart from the first run on a fresh machine, it costs 3% and gains nothing, so it was not kept.
The writes' p99 was at least 55 ms in every second of every run. So the miss is steady, and comes from no rare stall. Only 58% of the reads were direct, which we have not looked into.

## What is left

Of a server's time, at 3,000 calls a second for each: system calls and switches of thread 28%, running entries 11%, allocation 9%, direct reads 9%, checking signatures 6%, SHA-256 5%. These overlap.
A write puts over 3 KB in each member's log, for a value of 1 KB: its request is there twice, in the entry and in the version, and it changes a leaf of the trie.

`commitment_ratio` is 61%, or 1,000 bytes a call. By arithmetic the three vouches of a write, with their paths and the client's signature, are nearly half, and the three answers to a read a third.
To leave out every hash that a receiver can work out from the same frame would save about 60 bytes. Not built.
The whole of an answer is counted as commitment, even the hashes of the request and the record.

## Wrong guesses

- *Direct reads would take most of the load off the servers.* Three members still look up and sign for each, and the writes were most of the cost already.
- *A larger heap is free.* In a virtual machine the first touch of 1 GiB of huge pages took 4 s. While the heap grew that ate the whole gain, and each page stopped a batch for 9 ms.
- *The trie and the signatures would be the bottleneck.* Neither has a tenth.

## A whole minute

At 190,000 calls a second for 60 s, with 24 servers and 2,000 shards, three runs each in turns:

| | 700a3bcd | cfcec224 |
|---|---|---|
| Answered a second | 91,700; 121,900; 145,400 | 189,900; 183,500; 189,900 |
| Failed | 50%; 34%; 22% | 0; 3.0%, all refusals; 0 |
| Writes' p99, ms | over 3,000 | 315; refused; 89 |
| For each server core | 4,900; 6,500; 7,700 | 10,400; 10,200; 10,400 |

So the short runs above flatter it. What caused the refusals in the second run is not known; its host was the calmest of the three.
