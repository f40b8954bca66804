# Data larger than memory, and exports: the runs behind the manual

> **Current.**

These runs are of the builds that led to ead48d02, with undated gets. They were not repeated. [The manual](../docs/performance.md#data-larger-than-memory) gives what follows from them.

## Data larger than memory

**No server has been run at its real size** of 50 million records of 1 KiB. These are single runs on a busy machine, and [the manual's arithmetic](../docs/performance.md#4-tb-and-a-years-growth) rests on them.

One shard has been run at its real size: two million such records, with a seat's share of the cache, and four servers on four cores. [Another page](hints-and-annexes.md) has more.

| | Result | `format-3`, for comparison |
|---|--:|--:|
| Pages that a member reads for a cold get | 2.6 to 4.4 | 8 to 16 |
| Files for each byte of value | 2.2 | 2.3 |
| Bytes written for each byte inserted | 6.0 | 6.7 |
| A follower's µs for an insert | 107 | 170 |
| A refill, with old versions | 62 to 81 s, with the writes' p99 at 50 ms against 13 | Under a third after 105 s |
| The same for 250,000 records on 32 quiet cores, in three turns | 7 to 8 s, with the p99 at 15 ms until the seat changes | 24 to 26 s |

A whole server has been run with 25 seats, `--memory-mib 2048`, and 2.9 million records of 64 bytes in 3.3 GB of files. That is a seventeenth of the real records, and a thirtieth of the bytes.
Four such servers shared three cores, and took their share of the peak, 800 calls a second each, on even keys. No answer was wrong. The p99 is that of writes, over five seconds.

| Trouble | Whole again after | p99, ms | Calls that failed |
|---|--:|--:|--:|
| None, once the caches are warm | | 38 to 59 | 0 |
| A kill | 8 s | Up to 520 | 0 |
| A lost disk | 155 s | 480 in the median, and up to 1,600 | 0 |
| A proven lie, after which the three others each fetch eight shards | 105 s | 540 to 3,300 | **25%** |

The refills used up the three cores. A server's memory grew until its caches were full, and never passed 1,520 MiB. It had at most 144 descriptors, and served 0.9 s after a start with cold files.
`internal/lab/bench/beyond-memory DIR KEYS` stores such a union, and without `KEYS` times a restart, the peak's mix and a refill.

## Listing, exporting and importing

    SERVERS=24 SHARDS=200 docs/export.sh 300000 1024

That runs each command through one gateway, on records that are all cached. The figures are records a second, from three turns with the earlier release. [Another page](exports-in-parts.md) says what limits each.

| | ead48d02 | 63a61d31, for comparison |
|---|--:|--:|
| `list` | 300,000 (330,000) | 100,000 (111,000) |
| `export`, with its check | 136,000 (143,000), or 225 MB/s | 35,000 (46,000) |
| `ledgerwatch-verify` | 430,000 | 70,000 (77,000) |
| `import`, with its check and the histories | 20,400 (21,300) | 12,000 (12,400) |

No command held over 165 MiB. With cold files, the whole servers above each gave about 5,000 records a second on one core. Calls beside that export had a median read of 23 ms, and a p99 of 170 ms for writes.

## Aims that these missed

- Listing, export and import were to be ten times as fast as at 63a61d31. They are 3, 3 and 1.7 times.
- Data larger than memory was to keep 70% of the speed. `format-3` kept a third.
- Refills were to fail no call, at most double the writes' p99, and be eight times as fast as in `format-3`.
- In a shard of two million records, a cold get was to read two pages, a record take 1.6 times its size, an insert write each byte three times, and a write cost a quarter more than in a small shard. It costs half as much again.
