# Restarts, a slow server, a lost disk and a long run, on four cores

> **Current.**

**The method.** Each union is `ledgerwatch-lab up` on four cores of a busy virtual machine, with `ledgerwatch-lab bench --dir` on the same cores and `ledgerwatch-lab fault` for the faults.
Every figure is from one run, so only large effects count. No run that reported its answers had a wrong one.

## All are killed; then the council loses its quorum

Eight servers and 666 shards, at 400 calls a second on uniform keys, with a time-out of 1 s. All servers and councillors are killed, and seven firms start again. Later a second firm is killed, then a third, and after 16 s all return.
These are kills, so no unsynced write was dropped.

| | Before | With [H1041](bugs/bug-h1041-block-after-block.md) mended | And [H1042](bugs/bug-h1042-one-frame-for-each-sweep.md) |
|---|---|---|---|
| From the start until no call fails | 5 s | Not run | 2 s |
| From the return until no call fails | Not in 18 s | 4 s | 2.3 s |
| From the return until all are home | Not in 45 s, in another run | 20 s | 15 s |
| Calls that fail while shards go home | Up to 9 in 10 | 2,350 in 13 s | 530 in 6 s |

H1042's mend was not run alone. **Still short:** 416 shards go home within 8 s, and on these cores up to a third of the calls then wait over a second.

## A slow server, and a link that flaps

Five servers and 40 shards, at 1,000 calls a second. One server, which also leads, is stopped for 150 ms of every 200.

| | p99 |
|---|---|
| Before [H1040](bugs/bug-h1040-slow-server-keeps-its-seats.md) was mended, on two cores | 25 ms, and then 180 ms or so for all 29 s. 52% of reads were direct |
| After | 19 ms, then 180 ms. It is replaced after 8 s, with a longest wait of 0.7 s. From then on under 30 ms. 65% were direct |
| Its link is cut for 0.3 s in every 1.3 instead, on two cores | About 30 ms, then 344 ms in the first second, and then 25 to 80 ms |

No call failed. Direct reads turn to the ordered path while a member is slow, and come back once it has gone. Before the mend, with three unions on the same cores, the slow server was starved as well, and 14% of the calls failed.

## A lost disk

600,000 keys of 1 KiB on eight servers and 66 shards, with `--memory-mib 1024`. The rate is that at which the wiped server's folder grows to its 380 MiB. Its memory stayed under 430 MiB.

Suppliers opened the index three times for each record, and grew each reply from nothing. They now look rows up in order, with one iterator, and reuse a buffer.
By its profile, one supplier's time for records fell from 7.5 to 2.9 ms for each MiB that the receiver stored. The two changes were not measured apart. The default `--refill-mib` is now 160.

| | Before | After |
|---|---|---|
| No load | Not run on free cores | 80 MB/s for the records; all in 8.6 s |
| 500 puts a second, 400 of them on one key | About 50 MB/s; the busy shard's p99 is 369 ms | About 47 MB/s; 140 ms |

**So 100 MB/s is not shown,** and under load the rate did not rise. Writes go on, but their p99 is ten times the usual.
With no load the receiver's main goroutine was half busy, which suggests a limit of 160 MB/s on cores of its own (arithmetic).
The second half of the time went mostly to old versions: a supplier walks the shard's whole chain a row at a time, even if no key was ever replaced.

## Longer than retention

Four servers with 25 seats each, and `retention` and `history` of 20 s.

| | A server's memory | Its disk |
|---|---|---|
| 150 s of 1,500 overwrites a second, of 4 KB each | Level after 50 s, at 230 to 280 MiB | Level after 70 s, at 360 to 400 MiB, which includes spare files |
| 90 s idle | The same | The same |
| 200 s of 200 payments a second | 250 to 330 MiB, of which a steady 45 MB is live | From 400 to 490 MiB: **not level** |
| 110 s idle | The same | The same |

The growth was in files of survivors. A server keeps its own log for ten minutes whatever `retention` is, and this run was shorter, which may be the reason. That was not checked.
A sixth of the payments failed, nearly all by refusal, while other unions filled the cores.
The council decided two or three blocks, so its pruning was not tried. A councillor's folder grew to 1.8 MB, with the servers' seals in a first file of 4 MiB.

**An idle server takes 3 to 5% of a core, and so misses 2%.** Its profile is flat: system calls are a third, the scheduler a sixth, and pings a ninth.
