# One kind of claim for old reads, listings, watches and exports

> **Current.**

## The problem

[Exports](range-claims.md) were pages that two members signed apart from their chains of seals. A false one left no proof, each shard had a moment of its own, and a page took two rounds to one shard.
Five exports during payments summed to between −200 and −1,200, where the books said 0.

## The claim

A shard's versions through a revision are the same on every ledger that is settled that far. So two members need not speak of the same entry: each answers from its own newest receipt.

| Question | Rejected | Chosen |
|---|---|---|
| What does the second member send? | Only a signature. A false one could then not be opened, and so not refuted. It would also have to be told where the first had stopped, which is a second round. | Each key, revision and version's hash: about 75 bytes beside a row's 1,500. Each stops where it likes, and the client takes what both cover. |
| How is the work bounded? | By counting keys, which says nothing of a cold disk. | By time, since the ends need not match: 8 ms in a batch, and a third of the server's goroutine. |
| Does a claim bring its receipt? | Always, as was built first. Checking receipts was 1.45 s of the 2.55 s that eight watchers spent on decoding, and a lone liar can as well spoil its seal. | Only for exports, which keep the claims. Decoding fell to 0.74 s. |
| Is the index by key believed? | Never: a lookup in the trie for each key. | For versions that this copy has run itself. Fetched ones may be of a ledger that was given up. |

Those profiles are of `bench --firms 4 --servers 4 --shards 100 --rate 4000 --duration 10s --watchers 8`, on four crowded cores.

## The proof

It replays from the root that the claim names, looks up one key, and follows its versions back. The first draft would have convicted an honest server: two colluders can make a state root whose
old versions do not hang together, and a server that fills from it answers from its indexes. Checking everything at the fill cannot cover what an old copy already had. Walking each key's chain for each read
is too slow for a hot key. So a process answers for any record, but for older versions only from a root that it has signed in that epoch.

The price is that a lie about older history is not believed, but is not proven either. Nor is one on an invented ledger. A client compares only the two claims that it asks for, so it does not notice two colluders.

## Merging 2,000 shards

A page of 1,000 keys has half a key in each shard. To finish in one round nine times in ten, each shard would have to give five, which is ten times the page. So the first round asks only where each shard's
first key is. The second asks the thousand lowest for what lies below the next one's. With tags the page may lie in one shard, so the shard that is furthest behind may give the most.

| `bench --servers 24 --shards 2000 --keys 300000 --pages 10` | Median, ms, in three runs | Worst | Target |
|---|---|--:|--:|
| All shards | 106, 113, 120 | 183 | 200 |
| One tag | 36, 42, 52 | 133 | 10 |
| All shards, with a million keys | 103, 106, 115 | 269 | 200 |
| One tag, with a million keys | 38, 41, 48 | 168 | 10 |

That is on one 32-core AMD EPYC, at a fresh revision, with values of 1 KiB. Ten million keys were not tried. **The target within a tag is missed.** One server reads each row's version and value apart,
and nothing overlaps that with sending and checking 1.5 MB. Deleted keys are passed over one by one, so a range with very many is slow.

A quarter of a profile was the disk's gathering all of a shard's recent rows for each scan. Gathering them in stretches gained nothing: 100 to 116 ms, and 42 to 50 ms within a tag. It was taken out again.

## The history window

It was fixed at an hour, and is now the charter's `history-window`. The lowest revision that may be read is stored, since a longer window would otherwise have a server claim that expired changes never were.
etcd's users watch from revision 1, so a shard in which nothing has expired allows that.

## What checks it

`ledgerwatch-lab sim --readers --payments` holds every listing, batch and honest claim against the versions of the final ledgers. It found nothing in 300 seeds without payments, and 350 with them.
