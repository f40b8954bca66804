# Format 4: hints in the trie, annexes, and filling in portions

> **Current.** It replaces the design in [a shard at its real size](a-shard-at-its-real-size.md). Most of its targets were missed, and the last section says why.

## The problem

With two million records of 1 KiB in a shard, and a seat's real share of the cache, every cost had grown. We profiled a follower of format 3 under puts. 37% of all its time was reading nodes, and **over three quarters of that was
finding them in the index,** not reading them. A value took two more look-ups, and a supplier's record three. Collection copied every value once, since values shared their files with nodes that die young.

## What was built

| Part | What it does | Where |
|---|---|---|
| Hints | A branch says where its children lie in the files, and a leaf has each record's slot and says where its value and version lie. The row's checksum covers its key, so a stale hint only costs the look-up that it was to spare | `disk/hint.go`, `store/hints.go` |
| Renewal | A pass over the trie writes nodes again with fresh hints, under the same place and hash. It converts format 3, and mends what collection or a restore has made stale. Another goroutine reads for it | `store/renewal.go` |
| Annexes | A batch with 128 KiB of lasting rows writes those to a file of survivors, which is synced first. They are not copied later | `disk/annex.go` |
| Portions | Where a draft is empty, a want names whole subtrees of 256 items. Up to eight are under way, to both suppliers. What they fail to bring is found by comparing again | `store/portions.go` |
| Stretches of the chain | Old versions come about 3,000 at a time, read by ranges of the index by revision | `store/lookback.go` |
| Less on the deciding goroutine | Index rows are only listed there, and sorted by the disk's maintainer. A replaced version's slot comes from its leaf, so expiry reads no index | `disk/rowwrites.go` |

Rows of both formats can always be read, so conversion has no moment at which it must be atomic. The roots, the proofs and [the argument for A1542](no-state-frames-a-server.md) are untouched:
a record still enters the trie only with its version, and whatever a hint leads to is checked by hash.

## Figures

**Except where it says otherwise, the machine was overloaded with other work,** with a load average of 100 to 400 on 32 cores. Counts of bytes and pages do not mind that, but times do. Each figure is of one run unless it says otherwise, and no value was wrong.

### One shard of two million, on four servers and four cores

Each server had 5 MiB of cache, and `retention` was 10 s. Format 3 ran at 010bbca2, whose storage is that of 63a61d31. For a cold get the kernel's cache was dropped every 200 ms.
Format 4 had been read for a minute before, and so had renewed its hints. Format 3 had only 5,000 gets to warm its caches, and an earlier test gave it 11 pages.

| | Format 3 | Format 4 | Target |
|---|--:|--:|--:|
| Pages for a cold get: the leader, and the two followers | 16.5, 9.4, 7.8 | 4.1, 4.4, 4.1 | 2 |
| The same on another run, some minutes after the last write | | 4.4, 2.6, 3.1 | |
| Files for each byte of value. About 0.17 of that is log that waits to be reused | 2.31 | 2.17, and 2.06 after a refill | 1.6 |
| Bytes written for each in the bulk insert | 6.7 | 6.0 | 3 |
| A follower's µs for an insert, in the first 20,000 and then over all | 67, 170 | 41, 107 | |
| A follower's µs for a put at 2,000 a second, among 20,000 and then two million | 175, 288 | 117, 174 (224 before a renewal) | A quarter more |
| A refill with old versions, from suppliers with cold files and then warm | Stopped after 105 s, at 1.3 GB of about 4.2 | 81 s, 62 s | Eight times as fast |
| Writes' p99 in ms before it, and the middle of its five-second windows meanwhile | 20, 32 | 13, 50 | At most doubled |

63a61d31 had taken 250 s for that refill and 387 s for a drain, on five cores of a quieter machine. So it is three to six times as fast, and **the faster refill delays writes more,** where all servers share their cores and one device.
`--refill-mib` trades the one for the other. Half of the 62 s is the shard's chain, which is still followed one want at a time.

### In turns with 63a61d31, on a quiet machine

This one had 32 cores to itself, but time only for 250,000 records. The rest is as above, with warm files. A refill counts from the process's start until it is home and whole.

| | 63a61d31 | Format 4, at 32440b13 |
|---|---|---|
| Refill, s | 26.4, 23.9, 24.0 | 6.8, 8.2, 7.9 |
| Writes' p99 in ms over two seconds: before, and the worst while it fetched | 4 to 11, and 13 to 17 | 6 to 14, and 14 to 15 |
| The same, as it takes its seat again | 59, 54, 51 | Not caught, 44, 31 |
| A follower's µs for an insert | 85, 75, 70 | 54, 52, 53 |
| Bytes written for each inserted | 4.1 | 4.1 |

So with cores to spare a refill is three times as fast, and the p99 stays within double until the seat changes. The inserts' cost includes other changes since 63a61d31. **At this size no fewer bytes are written.**

### What each part gains

- **Hints** give all of the gain in pages. In a profile of inserts, finding rows in the index fell to 5% of a follower's time. By arithmetic they add about 400 bytes to each write's nodes.
- **Annexes** spare the copying of 1,560 bytes a record. The hints, and the copying of nodes that is left, take back over half of that. At 600,000 records a write logged 2,630 bytes of trie, 1,040 of value, 520 of version, 460 of entry and 70 of index.
- **Portions** cost the taker's deciding goroutine about 5 µs a record.
- **The rows' late sorting, and expiry without the index,** were not measured by themselves, nor was the peak. Its profile has 1% in the sorting, and 2% in look-ups that hints now spare.

### Beside Pebble's own separation of values

`BenchmarkSize` in `internal/store` runs one copy on either disk, here with a million records. Pebble had its own log, blob files from 256 bytes, and 64 MiB more memory. We did not tune it further.

| | Pages for a cold get | Space | Written | µs an insert |
|---|--:|--:|--:|--:|
| Pebble alone | 11.8 | 2.55 | 9.2 | 188 |
| Format 4 | 3.6 | 2.28 | 5.1 | 93 |

### A whole server, at a fortieth of its size

Four servers with `--memory-mib 2048` shared 33 shards and four cores, so each had 25 seats, 1.2 million records and 2.8 GB of files. They took 800 calls a second each, of which 21% were writes, with even keys. None of 650,000 calls failed.

| Fault | Whole again after | Writes' p99 in ms, against 30 to 44 before |
|---|--:|--:|
| A kill | 9 s | 210 in the worst five seconds |
| A lost disk | 42 s | 75 to 376 |
| A proven lie, after which the three others each fetched eight shards at once | 25 s | 240 to 340, and **3,800 for ten seconds** |

The most memory was 1,530 MiB. We did not trace that stall. Three refills had filled the four cores, and syncs wait once the index is eight layers behind, so a server now fetches nothing while it is two behind. That run was not repeated.

## What we decided against, by arithmetic

- **Storing no leaves.** A leaf's hash covers all its items, so a write would read its neighbours' versions: 3 at two million records, but 15 at one million.
- **One row for a whole bottom subtree.** It saves a read, but has 30 items at two million, so each write would log 3.7 kB for it.
- **Levels of sorted items, as in an LSM tree.** With 1 MB of buffer for a seat, two levels rewrite each item of 123 bytes about 16 times. That is what the trie logs now.
- **Patches in place of whole nodes,** which is what "flush branches seldom" comes to when every checkpoint must stay readable. They would bring a bulk insert to about 4 bytes for each, and double the reads of most nodes.
- **A directory in memory,** as QMDB has. It is the only way that we see to two pages a get. It takes 8 bytes a record, or 400 MB a server, grows with the data, and must be built at each start.
- **Filling in the log's order.** It needs a table of owed versions on the disk, which weakens an invariant, and then leaves have no addresses until a second pass. With hints a supplier reads two scattered rows for a record, and no index.
  It would still be the better on a device with few operations a second.
- **An annex for every batch.** A sync costs about 250 µs of processor time, which copying 100 KiB later also does. So small batches are still copied once.

## Wrong guesses, and a near miss

- We expected hints to stay fresh. Nodes share the log with entries, so every leaf that outlives `retention` moves once. The first renewal always read all records, and began beside the bulk insert that caused it.
  A cold get then read 7.9 pages on a server that had not renewed, and 50 on those that were at it. Now a pass over the branches alone comes sooner, and writes take from its credit.
- Bottom branches had the same worth in the cache as those above them, which they outnumber sixteenfold. Upper ones now last eight times as long.
- A renewal read from the disk's older view, which for 20 s can still show a deleted copy, whose rows have the same numbers. A leaf could so have got another version's slot, and expiry would later have deleted that value.
  We found it by reading, before any release. `TestARenewalTakesNoAddressFromADeletedCopy` fails without the mend.

## Why the targets cannot all be met

A value and its salt take 1,040 bytes, and in a bulk insert its signed version takes 520, as a signature's path has eight hashes. That is 1.52 times the value, before the trie (0.17) and the indexes (0.1), so a space of 1.6 needs a smaller version.
Those two, the entry and the indexes' compactions already write 2.8 bytes for each, with nothing for the trie. And an unaligned value alone reads 1.26 pages, which leaves less than one for finding it.
