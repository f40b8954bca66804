# A log of our own

> **Partly superseded** by [beyond-memory.md](beyond-memory.md) and [overwriting-the-log.md](overwriting-the-log.md): the way of reading ahead has changed, and files are now recycled. The log and its index stand.

All figures are from a 32-core AMD EPYC virtual machine with 128 GiB and one virtual disk of about 330 MB/s. **It was
overloaded with other work throughout**, with a load average of 20 to 140. Counts of bytes do not mind that. Times and rates
do: compare only neighbouring rows, and take them as a floor.

## The problem

At 190,000 operations a second that disk allows 1,740 bytes for each. With Pebble's log as the only one
([one-log.md](superseded/one-log.md), last at 590adc6) we wrote 4,700, of which the three copies of the values are 650. A value went to the
log, to a blob file and through compactions. A stream entry went to the log twice, to sort it by shard, and then the same way.
The best of Pebble's options had cut that by a third, and was already in use.

## The decision

b2f3e9d. A seal appends one batch to a file and syncs it, and the bulk of it is read from there ever after. Pebble, with no log
of its own, is the index. All this is behind the same `Disk` interface, so the simulator's `Memory` and everything above are
unchanged.

- **Pages.** An index row for each value and node would have kept most of Pebble's processor time, which is by the key: its
  skip list alone took 7 µs an operation. Our bulk keys end in counters, so 256 neighbours share one row, at 6.5 bytes each.
  Changes gather in memory and are appended to a page by Pebble's merge, so that a deletion reads nothing.
- **A census, not bookkeeping.** A deletion does not know which file it empties. Now and then a goroutine adds up the index
  (0.26 s for 5.5 million rows), and copies the survivors out of files that are over half garbage. So a value that outlives
  the retention is written twice in all, and again only if half of its neighbours die.
- **No sorting by shard.** A shard's entries of one batch are one small row, compressed against that shard's last 2 KiB.
  Reading a segment is then up to a few thousand small reads, which are asked for at once if the first is slow.
- **One batch is written only when the last is durable**, and says where that ended. So only the last can be torn, and a sound
  header beyond a bad batch proves damage.

`bin/ledgerwatch-lab bench --servers 8 --shards 667 --rate 14000 --duration 25s`, one run each:

| | Bytes written an operation | Storage's share of the profile |
|---|---|---|
| 590adc6, Pebble's log | 4,662 | 22.2 s of 143 |
| b2f3e9d | 1,674 | 17.9 s of 116 |

**The bytes fell by nearly two thirds. Processor time did not**: storage was 15% of it before and after, in a total that the
machine's load moved more than we did. What is left is the sync, about a quarter, and misses in the processor's caches,
since 250 shards take turns.

Where the bytes of one file went, with later changes to the quorum round, at the peak's 95 operations a second for each shard
(`--servers 4 --firms 4 --shards 126 --keys 10000 --rate 12000 --duration 45s`; the kernel counted 1,432 with the index):

| Values | Entries | Trie | Witnesses' prints and records | Seals | Padding | All |
|---|---|---|---|---|---|---|
| 654 | 320 | 116 | 132 | 77 | 71 | 1,371 |

Those shards are small. By [trie-shape.md](trie-shape.md) the trie's part is 440 at 8,000 keys a shard and 1,200 at two million,
and the second copy of inserted values will add 340 once the retention has passed (arithmetic). So this one disk can carry the
whole peak only while the data is young. The intended 240 disks would each see under 3 MB/s.

## What we tried or dropped

- **Direct I/O and recycled files.** In a loop of 64 KiB writes, each with `fdatasync`, on ext4 without a journal, a sync cost
  253 µs of processor time when appending, 230 in reserved space and 129 over old contents; with `O_DIRECT`, 290, 215 and 143.
  At 16 KiB it was the same. So the cost is by the sync, and direct I/O gains nothing and loses the cache. We reserve space.
  Recycling would save about 3 µs an operation at the peak (arithmetic), but only once files are being collected; not built.
- **Padding.** An unaligned batch made the kernel write 4 KiB more; padding costs half that on average. Small batches are not
  padded, or a quiet server's log would be mostly zeros.
- **Logging inputs only** would save perhaps 100 bytes an operation (arithmetic). But a restart checks its replay against the
  stored outputs, which is what keeps a changed program from continuing a chain that it would not have written. Not built.
- **Not storing seals' leaves** would save under 77. They would have to be recomputed from other shards' segments, which may
  have been dropped. Not built.
- Our first compressor looked at the old bytes for every candidate, and took 2.5% of all processor time, nearly all in cache
  misses. With 16 more bits of hash in its table it takes 1.4%.

## Data larger than memory

Four servers with 32 shards and a retention of 10 s were filled by `bench` with `--mix 0,100,0,0`, to 3.8 million keys and
7.3 GB of live rows each, in 8.6 GB of files. About 3 GB of that were values of 32 KiB, to save time. There was no room for the
target's 10 GB. Memory was not capped: for the *cold* rows, all but the newest two files were dropped from the operating
system's cache every second. The load is the peak mix, offered faster than it can be served.

| | Operations/s | µs each | Bytes read each |
|---|---|---|---|
| Empty, 64 MiB of cache (all that was offered) | 58,900 | 100 | 0 |
| Full, files in memory | 36,400 and 31,500 | 145 and 169 | 5 and 660 |
| Cold | 21,600 and 15,600 | 281 and 293 | 6,300 and 6,200 |
| Cold, 128 MiB of cache | 23,900 and 22,700 | 241 and 247 | 4,700 and 5,600 |
| Cold, 128 MiB, without reading ahead | 12,900 | 249 | 6,100 |

Reading ahead (19d0699) is simple. The server names keys as it hears of them, and at the first miss up to 32 goroutines read them all
while it waits. It is off unless reads have lately been slow.

**That misses the target of half the in-memory throughput**: it is 40% of the empty store's at best, though over half of the same
data's in memory. The bottleneck is the trie. All three replicas look up every key, for about one read of the device an operation,
and finding a node in the index costs as much processor time as reading it. A cache of decoded pages is the next thing to try.
[beyond-memory.md](beyond-memory.md) says what we did instead.

Resident memory was 400 MiB when empty and 460 to 680 MiB when full, with 97 MB of live heap at 2.7 million keys. After `kill -9`, with nothing cached, a
server was serving in 0.8 to 1.5 s (twelve restarts). An idle server with 25 shards held 41 MiB, used 0.6% of a core and wrote nothing in a minute.

## Checks

`TestFilesAgainstMemory` compares the disk and its views with `Memory` while the collector runs. `TestPowerLossAtAnyInstant` cuts the
power before a random change to the file system, recovery's included, and keeps a random part of what was not synced. Others fail a
write or a sync under each kind of file, and damage every batch of a log and random bytes of every file. We broke the code by hand in
nine places (no sync of survivors, deleting files under a view, and so on), and they caught all nine.

They found a fault that we had had all along. Pebble creates a new manifest and then the marker that names it, with no sync of the
directory between. Where a power failure keeps the second and not the first, the database does not open. `orderedFS` adds the syncs.
