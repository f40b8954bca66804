# Writing the log over bytes that are already there

> **Current.**

## The problem

Batches now come every millisecond or two while there are processors to spare, so what a sync costs whatever it carries matters most. A sync
that makes a file longer must write the inode too, and on most file systems a journal. Reserving the space does not help, since the first write to a
reserved block changes the inode as well. We had measured that twice and left it ([beyond-memory.md](beyond-memory.md)), because at 7 ms and 48 KiB it was little.

## Options

A loop of 600 writes of 3,000 bytes, each synced, on ext4 without a journal on a busy AMD EPYC virtual machine. Processor time includes a sleep between the writes.

| The file | µs of processor time | µs waited | |
|---|---|---|---|
| Grows into reserved space, as before | 114 | 273 | |
| Is given its size by `fallocate` | 117 | 297 | |
| Is zeroed first, 1 MiB at a time | 88 | 195 | Linux caches that as one piece, and counts **1 MiB** as written by each sync |
| The same, then dropped from the cache | 85 | 189 | |
| Is zeroed, and written with `O_DIRECT` and `O_DSYNC` | 77 | 174 | Values are read back from the log, and would lose the cache |
| Is zeroed by the device (`FALLOC_FL_WRITE_ZEROES`) | | | Not supported by this one |

- **Zeros, just ahead** (af61d6d). When a batch of up to 16 KiB passes the end of the file, zeros for sixteen more go with it, 128 KiB at most. We first
  meant to prepare whole files on another goroutine. That needs a guess at when an idle server will want one, and this needs nothing.
- **Recycled files** (f00dcd9). Zeros double the bytes of the log. Once history is being dropped, files are freed as fast as they are filled, so up to four are kept and
  renamed. That serves batches of any size. It does nothing in the first hour, or after a restart until a file of the new process is freed, so both are kept.
  A file is dropped from the kernel's cache first (17d73d8), or a process was charged for twice what the device wrote.
- **A small ring that is synced, beside a log that is not.** Dropped on paper: every byte twice for ever, and two logs to recover.

`go test ./internal/storage -run xxx -bench Commit`, with zeros, 600 commits, twice in turn, on a quiet machine of three cores. Microseconds:

| Batch | Without a journal: wait, before and after | Processor time | With a journal, on a loop device: wait | Processor time |
|---|---|---|---|---|
| 2 KB | 243, 220 → 145, 132 | 112, 105 → 70, 56 | 978, 952 → 296, 321 | 118, 114 → 78, 88 |
| 6 KB | 252, 246 → 166, 190 | 119, 133 → 83, 87 | 1,089, 794 → 369, 355 | 155, 124 → 96, 93 |
| 14 KB | 297, 288 → 207, 192 | 143, 140 → 105, 97 | 1,037, 765 → 414, 389 | 154, 130 → 106, 105 |
| 48 KB before, 50 after; no zeros | 289, 373 → 313, 327 | 136, 224 → 160, 165 | 1,168, 745 → 1,124, 854 | 265, 144 → 273, 193 |

The commit that carries the zeros is slower: without a journal the p99 went from 360 to 530 µs, to 490 to 790.

## Recovery

A file's size no longer says where the log ends, and what lies beyond the end may be sound batches of an earlier life.

- **Stale bytes are never data.** A header's checksum already covered its own address, with the file's number, and numbers only rise. So an old header fails, always and not only probably.
- **Damage is never a clean end.** Each batch is written with an end mark after it, which the next overwrites. With no mark where the log ends, the last batch is reported as
  torn. The search goes on beyond a mark, and a header or mark that follows a later batch is damage. That also finds a write that the device dropped, and zeros over the last two batches,
  which used to pass for a torn tail.
- The mark must lie where the next batch begins, so batches are no longer padded to a block. The write is, or the kernel would read a recycled block before it changed part of it.
- A process recycles only files that it began. One that it finds may have two names, if the power failed during a rename.

`TestRecycledFileHoldsNoOldBatch` harms such a file in five ways, and `TestPowerLossInRecycledFiles` cuts the power of a simulated disk through about 230 renames.
`TestRealPowerLoss` ran six writers on ext4 with a journal, whose unsynced writes were dropped eight times: all 48 recoveries had every synced batch and nothing else, after up to 1.2 million
batches each. Two found a torn batch, one of them at the start of a file. A build without the sync was found out at its first cut. That rig never tears a block, and mostly let a sync that had begun
finish, so torn writes rest on the simulated disk.

## In a union

`up --servers 24 --shards 2000` and `bench --dir DIR --rate 40000 --duration 60s`, in turn, on a 32-core AMD EPYC virtual machine. The second commit also has
[digests-once.md](superseded/digests-once.md) and smaller acknowledgements. The host withheld processors in the first two runs of the one and the first of the other.

| | 69583db | 658954d |
|---|---|---|
| Reads' median, ms | 34.1, 17.4, 14.3 | 19.2, 11.6, 11.8 |
| Reads' p99, ms | 73.9, 40.2, 25.5 | 41.6, 22.3, 22.2 |
| Servers' µs an operation | 407, 400, 387 | 405, 383, 386 |
| The log grows by, bytes an operation | 2,906, 3,116, 3,146 | 2,228, 2,271, 2,267 |
| `disk_bytes_per_op` | 3,130, 3,460, 3,602 | **4,935, 5,449, 5,409** |
| Bytes that the device counted, an operation | 4,031, 5,157, 5,552 | **5,755, 6,273, 6,247** |

The pace adapts, so a cheaper sync buys more batches and a shorter wait, and saves no processor time. **In the first hour the device writes an eighth more than before**, of which 2,267 bytes are zeros.
`disk_bytes_per_op` makes that look worse, since the kernel charges a process for the zeros and never did for the inode.
[eighty-minutes.md](eighty-minutes.md) has what happens once files are recycled.
