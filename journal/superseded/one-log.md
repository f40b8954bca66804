# One log: Pebble's

> **Superseded** by [own-log.md](../own-log.md): it wrote each byte too many times.

This was the design until b2f3e9d. [own-log.md](../own-log.md) says why it lost.

## The problem

A server must sync its stream entries before it sends, once per moment for all shards. It also stores values and trie
nodes. With a log of our own beside Pebble, every value would be written to two logs or state would trail the streams,
and a restart would have to reconcile them.

## The decision

Pebble's write-ahead log is the only log. Entries, values and nodes of one moment are one batch with one sync, so any
crash leaves the state of some whole batch. `TestTornCrash` checks that on a file system that keeps a random part of
the unsynced blocks. `Commit` does not wait for the sync, so the next batch is built meanwhile. We did not build the
alternative to compare. The known price is that every byte also passes through flushes and compactions.

Reads see the pending batch through a hash map that is sorted only for a scan. We did not time Pebble's indexed batch
against it.

## Tuning

`go test ./internal/storage -run - -bench Sustained -benchtime 12000x` writes 1,536,000 values of 1 KiB to 8 shards of
20,000 keys as fast as one goroutine can, and deletes garbage 500 roots later. It logs 3.1 GB. Hardware: 32-core AMD EPYC
virtual machine, 128 GiB, one virtual disk. Each row is one run, with other work on the machine, and the rows marked
† ran four at a time; differences of a tenth mean little. CPU is user plus system for the whole process.

| options (from commit 8d0f7ef) | writes/s | CPU, s | write amplification | slowest root, ms |
|---|---|---|---|---|
| values in tables | 52,269 | 123 | 4.7 | 18 |
| values in blob files | 52,149 | 110 | 3.2 | 10 |
| blobs, 64 MiB write buffer | 69,166 | 70 | 3.1 | 24 |
| † blobs, 16 KiB blocks | 54,213 | 100 | 3.2 | 59 |
| † that, no compactions for tombstone density | 54,146 | 98 | 3.2 | 20 |
| † that, level 0 compacted at 16 | 50,515 | 90 | 3.2 | 146, with stalls |
| † blobs, 16 KiB blocks, more cache, 8 MiB files | 58,951 | 90 | 3.5 | 27 |
| † that, level 0 compacted at 8 | 58,072 | 86 | 3.5 | 27 |
| † that, 256 MiB base level | 58,046 | 89 | 3.4 | 27 |
| chosen (commit 6136573): the row before last, more cache still | 56,968 | 83 | 3.6 | 14 |

The chosen options logged 124 MB/s without a stall. Many stores at that rate on one disk are not measured here.

A 64 MiB write buffer is the largest gain, but a busy store then holds several. The default stays at 16 MiB, so that a
thousand servers fit one machine; a server with a machine of its own should raise `Options.MemTableBytes`.

Wrong guesses:

- We expected blob files to halve the CPU. They saved a tenth. Compactions still rewrite the keys, and there is a
  deletion for nearly every insert.
- We suspected compactions for tombstone density. Pebble's metrics counted 2 among 895.
- We allowed for two write buffers in the block cache, which Pebble charges for them. Under load its metrics showed an
  empty cache, and with three allowed only 2 to 5 MB of 16. We now allow four.

## Footprint

Opening a store adds 1.5 MB of resident memory and 5 goroutines. With a 16 MiB `Store` cache, the test process held
21 MB after 2,000 values and 59 MB after 192,000 more writes (`RssAnon`). Pebble reserves a write buffer's worth of
disk for each log file, which by arithmetic is over 16 GiB for a thousand idle servers, so we turn that off.

## Failures

A failed sync is returned by `synced` and by every later `Commit`. If a commit slips in before the failure has been
collected, Pebble ends the process instead. Damage that Pebble finds in its files ends the process with a message.
Either way the union sees a crash.
