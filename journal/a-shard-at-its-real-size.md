# A shard at its real size, and the storage that it needs

> **Partly superseded** by [hints-and-annexes.md](hints-and-annexes.md): the measurements of format 3 stand, but another design was built.

## The problem

The customer's shard has two million records of 1 KiB, and a server has 25 seats. Most of our figures were of shards a hundredth of that size.
An independent, model-run test measured 63a61d31 with one shard on four servers and five cores. Each figure is of one run. No value was wrong, and nothing hung.

| Records in the shard | 20,000 | 200,000 | 2,000,000 |
|---|--:|--:|--:|
| A follower's µs for an insert | 117 | 122 | 187 |
| Pages read for a cold get, on the leader | 1.2 | 2.0 | 3.7, or 11 with a real seat's share of the cache |
| Bytes written for each byte inserted | 4.4 | 4.2 | 6.5 |
| Bytes of trie logged for each write | 760 | 1,460 | 1,980 |

| At two million | |
|---|---|
| Space for a record | 2.3 kB, of which 1.7 are live: value 1,040, version 440, trie 150, index 86 |
| A refill, and a drain | 250 s at 19 MB/s, and 387 s. One stream reads and hashes those files at 380 MB/s |
| Listing its keys | 191 s |
| Export, and import | 6 MB/s, and 6,300 records a second |
| Collection | It copied 3 GB to free 0.9, as values share files with short-lived nodes |
| A backup | Always whole: 30 TB a night for the union |

By arithmetic, with four hours a day at the peak and half of that inserts, a server gains 8 GB a day, and a disk of 1 TB fills in about 100 days. After a year a server refills in ten hours.
An export of 4 TB takes 38 hours, but must end within `history-window`. Importing it takes a week.
Deletes add space and stay for ever. A replaced value is gone after an hour, so nightly exports lack whatever was replaced between them.

[What grew with the data](what-grows-with-the-data.md) has the leaks that the same test found.

## Where a refill's time goes

We wiped one member of a shard of 300,000 records, under 200 puts a second, with 16 MiB of cache. All processes shared three cores of a busy machine. It was whole after 25 s, and the writes' p99 rose from 10 to about 25 ms.
These are the profiles of its first 12 s, from one run:

| Who | Processor time | On what |
|---|--:|---|
| The two suppliers | 7.1 s | 3.7 finding the rows' pages in the index, 1.7 finding their slots by revision, and about 1.3 reading them |
| The taker's deciding goroutine | 2.6 s | 1.0 writing rows, two thirds of it the two indexes; about 1.0 hashing and parsing |

So with warm files, **three quarters of a supplier's work is look-ups, and not reading.** A fill goes in the order of the keys' hashes, and the log is in the order of time. Each record costs three seeks that share nothing with the last.
The two sides also take turns, so neither is busy for even half of the time.

Larger wants do not help. With 1,024 records at a time the independent test gained a fifth, and quadrupled the p99. Sorting a window of differences by revision does not either, by arithmetic:
a page of the index has 256 slots, so at two million records a window must hold 60,000 before eight share a page, and all of it must wait in memory, outside the draft.

## The design that we would build

The state root depends only on the contents. So the root's definition, and every proof, can stay as they are, and the stored trie becomes a cache. NOMT, Firewood and QMDB are the models.

1. **Two kinds of file.** Entries, seals and nodes go to files that expire whole, with no census and no copying. A request, its version and its value are written once, side by side, to long-lived files of their own shard. An entry names its values there.
   The batch must still be durable with one sync, so the log keeps a copy until those files are synced in the background: two writes of a value, where collection now makes more.
2. **An address in place of a slot.** Today a read goes from the leaf to a row by revision, to a page, and then to the value. One index from a key's hash to the record's address replaces all three. It is sorted by that hash, so its blocks are the trie's leaves, and no leaves are stored besides.
   A cold get reads one block and one record. Collection moves a record by changing that one row.
3. **Upper branches stay in memory,** about 0.15 MB a shard for three levels, and are flushed seldom. The roots between are had by replay, which proofs already do.
4. **Fill in the order of the log, in two passes.** The first fetches the index's blocks, checked against the root as now: a tenth of the bytes. Each row is marked as lacking its record. The second asks for whole stretches of the supplier's files, several at once and from both suppliers.
   Workers hash each version and value, and the deciding goroutine only clears marks. A version counts if a row names its hash, or a version that counts names it as the one before, so stretches go newest first, and old versions come in the same pass.
   What is still marked at the end is asked for by link, as today, so a rogue supplier can only waste time. That pass has its own pace, which keeps the p99.
   The catch is the rule that a record enters the trie only with its version. The marks weaken it to "a copy is full only once none is marked", and the tests of false states must be carried over first.
5. **Sealed files never change,** so a backup copies only new ones, and the scrubber checks one hash for each.
6. **Export and import by shard,** from several machines, from a view on a worker and not on the deciding goroutine. The revision is held by a lease that only progress renews, up to a term of the charter.
7. **Conversion** from `format-3` is a fill from the server's own old copy, one shard at a time, so it is safe through a crash for the same reasons.

The estimate is a space of 1.5 times the records, three bytes written for each, and one or two reads for a get. Build it beside Pebble's own separation of values, and keep the better.

Shards are not split. 2,000 suffice for 1,000 servers, and a union can be founded with more. A later split would clone a shard at a checkpoint on the same three servers, and give each half one residue of a doubled modulus. Files of one shard each make that a matter of links.
