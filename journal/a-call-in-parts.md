# A call in parts, and why a vouch stays one for each entry

> **Current.**

## The problem

[The budget](the-budget-of-a-call.md) found 20 µs of 79 in having 2,000 shards and not 12. It proposed one statement, one stored record and one receipt's proof for all that three servers do in a batch.
That would change every receipt, proof and vector, and both verifiers. So we first measured what it could save.

## Where the time goes

These are shares of four servers' time, by `perf record -g`, in [rounds](rounds.md) of 12 ms. Each has the seats of the peak and over half its calls. A share of 1% is about 0.7 µs at the peak.

    ledgerwatch-lab bench --shifting --keys 20000 --servers 4 --firms 4 --clients 4 --shards 333 --rate 18000 --duration 14s

| Part | Share | What bounds it |
|---|--:|---|
| Running entries: sessions, records, versions, the trie | 14% | About nine items of a shard's state for each write, none in a cache |
| Storing entries and checkpoints, and the index | 7% | |
| Answering direct reads | 10% | 2.4 answers a call; a first read of a value goes to the disk |
| Verifying; signing | 8%; 1% | About 18 signatures a round, at 30 µs |
| Reading sockets, with TLS; decoding, with the values' hashes | 5%; 6% | |
| Encoding and writing to sockets | 8% | About 25 writes a round |
| Writing and syncing the log | 8% | 1.5 syncs a round |
| Go's scheduler and monitor | 8% | About 30 wake-ups a round; `perf` makes these dearer |
| **Trees and paths of statements, and parsing them** | **4%** | A third of it is for direct reads |
| Taking vouches and passing receipts on | 5% | |
| Ticks, the witness, the collector, the heap's first growth, and all else | 16% | |

Within those rows, SHA-256 has 7% and allocation 7%. No function of ours has over 1.2% by itself.

## What was decided

**Vouches, seals and receipts stay as they are.** One statement for three servers would save most of the bold row, and perhaps 1% for the rows of entries. It would not bring the shards' states any closer together, which is the rest of what 12 shards gain.
Among 240 servers a batch holds about one entry, so there it would save nothing. And a receipt would need a path to its own shard within the statement, which is the tree again. This is by the profile: it was not built.

## Small savings

The machine was busy with other work, so these are shares of profiles, from one run each. No run of the whole could tell the smaller ones from noise.

| Change | Before | After |
|---|--:|--:|
| The raw timer is read through the vDSO, in 36 ns, and not by a system call: servers | 6.4% | 1.0% |
| The same, in clients | 9.7% | not profiled alone |
| A frame's shards are [prefetched](../internal/storage/prefetch/prefetch.go), and the outbox remembers its last list: taking calls | 11.1% | 10.0% |
| The same, in taking statements | 4.1% | 4.3% |
| Recent signatures are found without hashing, and a write's path is not copied: checking a write's signature | 3.6% | 3.2% |
| A parcel's tree is built in place | 2.1% | 2.0% |

## What failed, or was left

- **Pinning each server to a core,** in the hope of warm caches: 76 µs against 72 to 85. A thread of its own for the deciding goroutine met only a host that withheld a third of its time.
- **Two signatures in a batch** take 101 µs, and 95 one by one. Four take 39 each, and sixteen 31.
- **Holding a processor during each sync** at the peak: the monitor thread fell from 1.2% of a core to 0.8%, and a call cost 75 µs against 72.
- **More garbage between the clients' collections** changed nothing, since theirs had reached its bound.
- **The controllers stay.** One processor for a light server still saves 6% on the thin load, 329 µs against 350. But it is now only for one that uses under 0.35 of a core: at the peak a collection takes 50 ms of processor time.

## The roofline

The limit is still about 18 µs a call, by counts and hot loops. By the shares above, rounds of 12 ms add about 2 ms each in signatures, syncs, sockets and wake-ups, or 20 µs a call. Each step runs two or three times slower than in a hot loop, as it finds its code and data in no cache.
What is left is many parts of 1%. To halve it would take a shard's state in one block of memory, with no allocation on the way of a write, which is a new store and a new machine for the rules.
