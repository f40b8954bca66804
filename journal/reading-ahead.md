# Data larger than memory: reading ahead, refilling and catching up

> **Current.**

## The problem

The third design had never run with more data than memory. Its one goroutine waited for every read of the device, for its own calls and for the servers that it supplied.
With 10 GB on each server, a union that serves 115,000 calls a second from memory served 4,000.

The device of these virtual machines takes 136 µs for a lone read of 1 KiB, and 17 µs for each of 32 that are asked for together. It reads 390 MB/s in sequence.

## The method, and what it does not show

`internal/lab/bench/beyond-memory DIR 5000000` stores the keys on four servers with `--memory-mib 1024`. `REFILL_SECONDS=22` and the same with no number makes one run.
A server's files took 10.3 to 11.0 GB, of which 4 GB are keys and values. We alternated three runs of each build on that one set of data, on 32 cores.

[beyond-memory.md](beyond-memory.md) gave each server a machine and a cgroup. Here `bench --file-cache-mib 200` counts ten times a second what the kernel has cached of each server's files, and drops whole files in turn.

- That is harsher than the kernel, which keeps what is used most. It is also kinder between two counts, and the memory of a server and its files together may pass 1 GiB a little.
- **All four servers share one device.** Its host may cache it, so it may answer sooner than a real SSD.
- Each load lasts 5 s. The first follows a restart, so its caches are empty.
- During the refill the kernel's cache began nearly empty, but had no limit.

## What we built, and what each part gains

**Reading ahead** (`store/ahead.go`). A call, a follower's entry or a replay whose records are not in memory waits, and all others pass it. Other goroutines descend the trie for all who wait, a level at a time, and then read the leader's values.
It is only a hint, checked by hash, so no format changed. It is off until reads are seen to be slow. Nothing else here acts on a steady load.

| Offered a second | Before | With it |
|---|---|---|
| 150,000, on 100,000 keys that fit | 115,018; 127,304; 113,599 served | 115,640; 115,793; 117,978 |
| 3,200, the intended load for four servers | writes' p99 316; 445; 499 ms | 40; 35; 35 ms |
| 15,000 | 3,713; 4,092; 3,499 served | all, with a p99 of 106; 111; 317 ms |
| 50,000 | 4,105; 4,736; 4,256 | 40,264; 41,215; 38,682 |
| 30,000, on even keys | 1,592; 1,579; 1,575 | 19,480; 19,021; 25,746 |

**That is 33 to 36% of the speed on data that fits, and the aim was 70%.** At 40,000 a second the servers read 10 kB for each call, or 400 MB/s, which is all that the device gives.
A cold key costs a leaf at each of three members, and the leader a block of the index and the value. With a device each, the 215 µs that a call takes would allow 75,000 a second on sixteen processors (arithmetic).

**Supplying on other goroutines** (`server/supplier.go`). Four wants are answered at once, for the firms in turn, from a shadow of the copy that sees only older writes. If that lacks anything, the server's goroutine answers as before.
Look-ups in the index cannot be asked for ahead, so several goroutines share them.

| First 22 s of a refill from three servers, at 3,200 calls a second | Before | With all parts |
|---|---|---|
| MB/s by which the new disk grew | 27; 23; 29 | 112; 110; 135 |
| Calls that failed, of 64,000 | 5,804; 14,810; 7,732 | none; writes' p99 82; 134; 344 ms |
| The largest server, MiB | 571; 567; 581 | 842; 843; 845 |

The device was at its limit again. We did not time this part without the other two. On four crowded cores, with 100 MiB of cached files, a record cost two reads of the device and the rate was 26 MB/s, with the processors full.
The largest refill that we ran to its end was 3.5 GB, on those cores, in under three minutes.

**A slice of each batch for filling and catching up** (`server/arrears.go`). Replaying was paced by 10 µs for each request, which paces nothing once a request takes longer. A fill's replies were not paced at all.
Both now get as much measured time as all other work has had, from 2 to 20 ms in a batch. **We expected shorter waits, and could not show them.** Three runs each, alternated, on four crowded cores:

| | Before | With it |
|---|---|---|
| Home after 20 s away at 3,000 writes a second, s | 4.8; 5.8; 5.6 | 4.9; 5.8; 5.9 |
| p99 from then on, ms | 75; 75; 95 | 62; 116; 194 |
| Writes' p99 while a server on one core is refilled, ms | 303; 114; 168 | 268; 97; 138 |

We kept it for its bound, and because the refill above was measured with it. With it, a server that was away for five minutes at its intended load was home in 22 s (one run, the same cores, data that fits).
In a profile of a shorter return, a quarter of its time went to checking clients' signatures one by one.

**Expired values are looked up together.** One list of 128 held the server's goroutine for 13.6 ms on a cold index, and now for 6.8 (medians of 20). That change came after the runs above, and also gives a supplier's look-ups eight goroutines in place of four.

## Levelling off

Four servers with `--retention 30s --history 60s --memory-mib 384` took 1,000 overwrites a second of 20,000 keys for 15 minutes, and were then idle for 27. One run, before the changes above. Nothing needed mending.

| Minute | 2 | 6 | 11 | 15 | 22 | 42 |
|---|--:|--:|--:|--:|--:|--:|
| A server's memory, MiB | 178 | 181 | 191 | 190 | 145 | 187 |
| Its files, MB | 293 | 444 | 608 | 576 | 350 | 293 |
| A councillor's memory, MiB | 53 | 53 | 54 | 55 | 56 | 56 |
| Its log; its table, MB | 0.1; 0.5 | 0.1; 0.9 | 0.1; 1.7 | 0.1; 1.7 | 0.1; 3.5 | 0.2; 3.5 |

What grew for ten minutes, and went within ten of the load's end, matches the server's own chain of seals, which is kept that long. Four files of the log, 269 MB, stay to be written over.
A server wrote 7 kB for each value of 1 KiB, and 40 kB a second once idle. Few epochs changed, so this says little of the council's pruning.

With 2.5 million keys, a server's files took 2.5 times its keys and values, and 1.7 times just after a refill.

## Not built

- **Filling in order of revision.** A fill goes in order of hashed keys, so every value is a random read. All shards following their chains of versions together would read the log nearly in sequence.
  That needs a new want, and a draft that survives a crash with records whose values have not come.
- **A cache of the index's pages.** Finding a node's page was a fifth of a cold server's processor time. But the pages of ten million keys would take about 160 MB.
- **Holding a peer's whole frame** until its keys are read. That is simpler, but every shard's vouches would wait for one shard's read.
- Listings, histories, proofs, sessions and idempotency keys still read on the server's goroutine.
