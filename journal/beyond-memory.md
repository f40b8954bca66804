# Data beyond memory, and what storage costs

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: Partly superseded by [overwriting-the-log.md](overwriting-the-log.md): recycled files, which this turns down, are now built. Reading ahead and the caches stand.

## The problem

With data larger than memory a union served 40% of what it did when empty ([own-log.md](own-log.md)), and that was without a cap on
memory. With the data in memory, storage and the trie took a sixth of a server's processor time, mostly in misses of the processor's caches.

## Reading the device

Five AMD EPYC virtual machines: four of 4 cores for a server each, and one of 8 for the load. Each server, with its gateway and the
files that the kernel caches for them, is in a cgroup of 1 GiB. Their disks answer a read in 40 to 70 µs, **which is faster than most SSDs**.
The machines differ in speed by up to a half, and the slowest sets the figure, so compare only within a set. The commands are in
performance.md. One run each.

| Set | Commit | Keys | `--cache-mib` | Most served with 100,000 keys | With all | Resident MiB |
|---|---|---|---|---|---|---|
| 1 | about 3032dc3, and c638868 for all keys | 5.0 million | 128, and 256 | 125,700 | 66,700 | up to 900 |
| 2 | 14c34ff | 13.4 million | 320 | 160,300 | 77,700 (48%) | 700, **rising to 970** |
| 3 | e9d41bc, without cgo | 13.4 million | 384 | 145,500 | 75,700 (52%) | 780 to 836 from 3 GB on |

- **The serving goroutine waited for every read.** It named its keys ahead, but stood still while 32 goroutines read them all. Now up to
  four read beside it, each asking the kernel for eight rows before it waits for one, and it waits only for the key that it has come to
  (922ee7c). They cannot see the newest writes, and need not: `expect.go` says why.
- **The collector cost nearly as much as reading ahead did**, which we had not guessed. It copied survivors in order of keys, a random read each
  once their file had left the kernel's cache. It now takes one file at a time and reads it through first (8a1f8b4). With that and twice the
  cache, keys were stored at 28,000 a second around the three-millionth, against 15,000 around the four-millionth before.
- **Records are cached apart from nodes** (5e63460). A hot key costs 128 bytes and not a leaf, and branches outlast leaves in what is left.
  Our first version served *less*: a witness that ran behind found the leaves that had been read for it gone. So the answer is kept as
  soon as it is read, with how far back it holds, which the place of the leaf tells.
- **Memory was not flat with cgo.** Go's heap stayed at its limit while the rest grew to 300 MiB, for a cache of Pebble's that is
  bounded at 92. We take that for the C allocator's fragments. Built without cgo it is all Go's, and stays level.

What is left, at 70,000 a second: 26,000 to 31,000 reads of the device a second for each server, and about 20 µs of processor time for each, of which
half is to start it and a third to find it in the index. A cache of the index's pages would save that third; not built, since it is not on
the serving goroutine. That goroutine is busy for about two thirds of the time. We did not measure how much of the rest it waits for reads.

**A server that must catch up under heavy load does not fit in 1 GiB.** In set 1 we restarted all four in turn at about 20,000 writes a second. One
was killed for lack of memory, and after its next start held 456 MB of frames. c36213e bounds the large frames that wait; we have not tried it again.

## Processor time

A 32-core AMD EPYC virtual machine, busy with other work. `up --servers 4 --firms 4 --shards 333 --procs 2 --pprof`, then
`bench --dir DIR --rate 25000 --keys 17000 --duration 32s`, twice in turn. Each figure is all that has storage, the trie or Pebble on its stack.

| | µs an operation | Of which, hashing the chains | Bytes allocated an operation | Resident MiB |
|---|---|---|---|---|
| 5d3a0fe | 34.3, 32.0 | 2.6, 3.1 | 3,900, 3,300 | 881, 871 |
| 8a75b9b, with other changes to the server | 25.9, 25.2 | 3.6, 3.7 | 1,460, 1,360 | 638, 645 |

That is a quarter less, where we had aimed at half. The hashing did not change, so the second row's machine was the slower. The savings are the record
cache, tables in place of maps, sorting a layer's writes only when they are read, reusing batches' buffers, and a leader's caching what it overwrites.
Left are the sync (5 µs), appending and hashing entries (5), packing them (4) and lookups (3). Once files are being collected, that and the index add about 7.

**Recycled files, again.** A loop of 48 KiB writes and syncs, on ext4 without a journal, took 236 to 244 µs of processor time and 650 to 680 µs in all
in reserved space, and 173 to 181 and 450 to 470 over old contents. `O_DIRECT` and `O_DSYNC` were no better. Every way waited for the device three
times. So recycling would save 1.5 µs an operation (arithmetic) and no wait; not built.

## Space

The same union for 135 to 140 s. The last column is arithmetic.

| `--retention` | Kept for good, bytes an operation | Log that waits | Written, bytes an operation | Ten minutes of the peak |
|---|---|---|---|---|
| 10 s | 600 | about 25 s | 2,550 | 73 GB |
| 35 s | 440 | about 55 s | 2,250 | 61 GB |

Three copies of the inserted values and their records are 375 of those bytes. We had expected the shorter retention to need less. But an
overwritten value stays until no follower can need it from the Raft log, which here is over half a minute, so it is copied first and dies after.
Before anything is collected 1,450 to 1,520 bytes are written for an operation. A second copy of what survives, and the index, are the rest.
