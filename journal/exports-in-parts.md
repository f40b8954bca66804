# Exports in parts, and cold pages

> **Current.** It replaces the sharing of an export in [deleted keys and earlier versions](deleted-keys-and-earlier-versions.md). The target of ten times the speed was missed.

## The problem

4 TB could not be exported or imported. Machines could share the fetching, but all of it had to end within the `history-window`. One machine then had to join 6.6 TB in twice that space, and check it on one goroutine. An import could not be shared at all.

## Outlasting the window

| Option | Verdict |
|---|---|
| A reader holds its revision while it makes progress | Not built. What has expired is part of the state, so a hold is a new rule. It also lets one firm spend the others' disks, so it needs a bound, and an export beyond that bound would fail as before |
| The firms amend `history-window` | It exists, and no rogue can abuse it. But it needs signatures for each export |
| Export from the archive | It exists, but has no signatures, and holds a shard in memory |
| One file in which each shard has a base and later changes | Not built. Every reader would have to merge, and the file would still be one of 6.6 TB |
| **A part is an export by itself** | Built |

`--since` needs no old value, only the index by key. So a part of any age can be continued, and all parts can be continued to one revision. Only that last round must fit into the window. Servers keep nothing for it, and no rule changed.
The same idea shares the check and the import, and bounds the temporary space and the work that an interruption loses. An export of all shards is still format 3, byte for byte. Only a part is format 4.

A part lacks most keys, so whatever takes a missing key for an absent one had to learn of parts. `revert` would have deleted the other shards' records, `--sum` would have split transactions, and `--key` would have said "never written". Each now refuses.

Each part's series has its own bookmark. Our first plan gave each its own marks too. Then a part that finds a key the same holds no other series back, and that one's older changes can undo it.
So all parts keep the marks of their union and prefix, and the whole's bookmark records the count of parts, which bars any other division.

## Speed

In turns with 63a61d31 on 32 quiet cores, with 24 servers, 200 shards and 300,000 records of 1 KiB that were all cached. The figures are seconds, and the new build was that before the warming below.

| | 63a61d31 | Now | What limits it now |
|---|---|---|---|
| Listing | 3.0, 2.7, 2.8 | 0.9, 1.0, 0.9 | Two members read and hash each key's version |
| Export | 8.5, 6.5, 7.0 | 2.1, 2.2, 2.2 | The file is written twice, and joined and checked after the fetching |
| Verifying | 3.9, 4.0, 4.3 | 0.7, 0.7, 0.7 | One goroutine reads and hashes the file |
| Import | 24.4, 24.2, 25.0 | 14.1, 14.7, 14.1 | Two writes and an idempotency record for each key, through one gateway |

The last column is our reading of profiles on three cores. There, with four servers and 200,000 records, each change gave this, in single runs on a crowded machine:

| Change | Before | After |
|---|---|---|
| Blocks are checked ahead on all processors, with their signatures in batches | Verifying took 3.4 s | 1.3 s |
| That, with pages written as they came, buffers of the right size, and one pass to join and check | The command used 10.1 s of processor | 5.4 s |
| A long listing reads each shard by itself, and not all for every page | Each server used 2.0 s, and it took 4.5 s | 0.9 s, and 3.1 s |
| Pages of 256 keys, and no walk begins late in its slice. A page ends with the shorter claim, so the longer was wasted | Each server used 2.1 s for an export, which took 8.4 s | 1.4 s, and 6.0 s |

So few servers are bound by their share: claims get a third of the deciding goroutine. We left that, since 240 servers give more than their readers can take. The defaults of `--parallel` rose from 8 to 32 and from 4 to 16, and were not measured alone.
Package `export` may start no goroutine, since a verdict rests on it. Its caller passes in the means.

Not tried: a record's history in the same write as its value, which would nearly halve an import. `list --values` still goes by ranges, and spends most of its time on JSON.

## Cold pages

Those figures flattered us. With 3.9 million records of 64 bytes on three servers and three cores, and the kernel's cache dropped, each server gave about a tenth as many. The deciding goroutine waited for each scattered row.
Worse, a copy that had been refilled read every key alone through the trie, for ever after. These are the keys that 11 shards gave in 12 s, beside 300 calls a second, in two runs each.

| | Keys | Calls' median read and writes' p99, ms |
|---|--:|---|
| Before | 35,000, 30,000 | 7 and 63; 10 and 95 |
| A refilled copy reads its rows together, and checks them against the trie by hash | 45,000, 53,000 | 9 and 70; 8 and 79 |
| And other goroutines read the rows first, four pages at once | 58,000, 53,000 | 9 and 177; 11 and 170 |
| And the trie's nodes too, in the readings that calls use | 99,000, 158,000 | 54 and 304; 52 and 237 |
| The same, one page at a time | 164,000, 150,000 | 36 and 203; 40 and 179 |
| **The nodes in a reading of their own, two pages at once** | 175,000, 179,000 | 23 and 174; 22 and 159 |

So a cold export is five times as fast, and **calls beside it wait two to three times as long** where the servers have one core each. A lower `--parallel` should trade that back, which we did not measure. One whole part of 362,000 records took 19 s, against 50 s.
A warming only fills caches, and the walk reads everything again. Handing its rows over would save those look-ups, but a stale row in a signed claim would frame an honest server.

## A whole server

[The manual](../docs/performance.md#data-larger-than-memory) has the figures. The disk that we could use held a seventeenth of a real server's records, and only with values of 64 bytes.

After the proven lie, three servers each refilled eight shards on one core each, and a quarter of the calls failed for 105 s. We did not record their errors. One refill alone failed none, and had filled the cores too, with no function standing out in the profile.
Filling gets at least half of the deciding goroutine, and its suppliers and the index's compactions come on top. **This is not mended.** Pausing the fetches while a server sheds calls is the next thing to try, but it lengthens the time with two copies, and we had no second union of that size to try it on.

## Earlier versions

Once plain exports were faster, one with two versions of each record took four times as long as one with one: 3.6 s against 0.9. A server read each earlier version twice, the second time for its salt.
With one read that took 1.5, 1.7 and 2.0 s, against 0.8, 0.7 and 0.6. Each key with a history still costs a frame of its own, and a cold read on the deciding goroutine.
