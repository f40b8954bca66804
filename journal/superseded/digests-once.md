# Where the log's bytes went, and writing each digest once

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

## The problem

The second design took disk traffic from 1,775 to 3,351 bytes an operation, where we had expected a third more
([verify-then-act.md](verify-then-act.md#what-it-costs)). We added up one server's log by kind of row. Four servers with 333 shards at 6,667 operations a
second have the seats and the rate of each of 24 with 2,000 shards at 40,000. `up --servers 4 --firms 4 --shards 333`, `bench --dir DIR --rate 6667 --keys 17000`,
on three cores of an AMD EPYC virtual machine, once each. `go test ./internal/disk -v -run Breakdown -breakdown FILE` now prints such a list, without the rows' headers.

| Bytes an operation, over all three replicas | 03a5866 | 658954d |
|---|---|---|
| The witness's journal: what each batch acted on | **1,173** | 181 |
| The witness's record: digests, with an authenticator for each row | **531** | 465 |
| The audits' own rows | **178** | 40 |
| Values | 652 | 653 |
| Entries of streams | 435 | 451 |
| Senders' seals | 115 | 152 |
| Trie nodes | 43 | 78 |
| Versions, which came in between | | 140 |
| Padding | 126 | |
| All | 3,258 | 2,168 |
| A batch | 48 KB | 15 KB |

**The witness wrote 58% of the log**, where the first design's wrote 132 bytes. A witness must be able to prove a fork at any position that it has acted on, so
it needs twelve digests for each operation, which are 380 bytes, and we had reckoned with those. But it wrote them twice: in the batch that acted, and a second later in the record. And
each time that a batch acted on a stream it wrote a whole authenticator with its Merkle path, some 400 bytes for five digests.

## Options

| Option | What became of it |
|---|---|
| Write each parcel's seal once in a batch, and point into it | Built, f3fdf09. |
| Keep the batch's digests where they are, as a *piece* of the record | Built, 658954d. The record's row then holds only where a trail starts and the signature that ends it. |
| Write that row, and the audit's, every five seconds or 512 entries, and not every second | Built with it. The journal is dropped when no record needs it, and no longer by the clock. It also keeps how far a stream is committed. |
| Store only the signature in the batch, and the digests later | Dropped on paper. After a crash, a fork between the last stored digest and that signature could not be proven. |
| Point into the seals that the server stores for its own log | Not built. It would save most of the 181, but the two are dropped by different rules. |

The price is a dearer read of an old position: up to a few hundred small rows where there was one. Reports come within seconds and are answered
from memory, and older ones are charged to their firm's allowance for each piece.

## The result

[overwriting-the-log.md](../overwriting-the-log.md#in-a-union) has the run at full size. With the seals already shared, the log went from 3,116 to 2,267 bytes an
operation. That is what an hour's retention takes. Without the versions it is about a fifth above all that the first design wrote.

**It is not what the device sees.** A sync writes whole blocks, and batches have become smaller on purpose. With one of 3 KB the rest of the block counts for more than all of the above.

## Finding a key in the index

A profile of a snapshot being fetched had 39% of its time in finding rows, and nearly half of that in decoding a page's 256 extents to use one. Their fields now have one width within
each change to a page, so a key is found by one search for its last byte (cbb2acf). `BenchmarkSnapshot` went from 4.9 to 3.5 s, once each. The rest is Pebble's lookup.
A cache of pages would save some of that, but at 50 GB it would need tens of megabytes to save a hundredth of a core (arithmetic); not built.

At 600 operations a second for each server, with all in memory, the write and the sync are 13% of a server's time, and all else of storage about 3%.
