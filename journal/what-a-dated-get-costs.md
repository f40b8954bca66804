# What the ordered path costs a server, once every get takes it

> **Current.** The peak's targets of 70 µs a call and a p99 of 35 ms were **missed.** These changes took about 5% off.

## The problem

[Dated gets](dated-gets.md) raised the peak from 83 µs a call to 94, and doubled its p99. All earlier tuning had been for direct reads, so we expected a few large parts that nobody had looked at. There was one, of 4%.

All runs here are on eight cores of a 32-core AMD EPYC whose other cores were busy, so their waits say little. Profiles are by `perf record -g` of a quarter of the peak:

    ledgerwatch-lab bench --shifting --servers 6 --firms 6 --shards 500 --rate 47500 --keys 25000 --duration 20s

*Side by side* means that two builds ran at once on the same cores, in rounds fixed at 12 ms by an edit of `Pace.Round`. Two copies of one build then differed by up to 0.5%, but other pairs suggest a noise of 2%.

    ledgerwatch-lab bench --shifting --servers 4 --firms 4 --shards 250 --rate 22000 --keys 12500 --procs 3 --duration 14s

## Where the time goes

A call made 0.58 entries, and allocated 14 kB in 48 objects. Each column is one profile. The second is of 90f08626 with these changes, an hour later.

| Share of the servers' time, % | de848ec4 | After |
|---|--:|--:|
| The rules: looking for an idle session | 3.9 | 0 |
| The rules: gets; writes; checkpoints and the rest | 3.8; 7.0; 3.4 | 5.3; 7.9; 3.0 |
| The tree of an entry's results | 3.1 | 2.7 |
| Appending entries; noting what they changed; storing checkpoints | 4.0; 3.6; 1.9 | 3.9; 3.2; 1.2 |
| The rest of the members' steps | 9.3 | 9.5 |
| Taking calls, entries and vouches, with the witness and the answers | 10.3 | 10.8 |
| Decoding; verifying; sealing | 7.3; 4.8; 1.8 | 7.3; 5.5; 1.9 |
| Encoding and sending; reading | 8.7; 6.8 | 9.6; 7.5 |
| Writing and syncing the log; the index and Pebble | 4.2; 4.0 | 4.4; 3.9 |
| The collector; Go's scheduler; all else | 4.6; 3.2; 4.4 | 3.9; 3.4; 5.1 |
| Within all those: allocation; SHA-256 | 9.8; 7.3 | 8.7; 7.3 |

**The limit.** A load from memory takes 150 to 220 ns here for any working set from 8 MB up, against 21 ns within 1 MB. Sixteen independent ones overlap, to 13 to 17 ns each.
A server allocates about 1 MB in each round, so nothing of a shard is still in the cache at its next entry. By a count of the structures, an entry touches about 130 lines at each member, and a write follows about 25 pointers in a row.
With 16 shards and the same mix a call cost 46 µs, though at twice the rate for each server. So much of the peak's cost is that of having under two calls in an entry, and only longer rounds or fewer shards can change that.

## Each change by itself

| Change | Side by side, % of the servers' time | By the profiles |
|---|---|---|
| The rules [look for an idle session](../reference/idlesessions.go) only when one can have become due | −1.9, −4.3 | Nearly half of its 3.9% was the first look into the segment's map, which gets and writes now pay for |
| [Outcomes](../internal/server/member/outcomes.go) are used again, and an answer needs no closure | −2.4, −0.4 | A fifth fewer bytes are allocated |
| A frame's shards are [prefetched](../internal/server/prefetch.go) in groups of 24, with the witness's records. Clients' rights are kept once for a server | −2.1, −0.9, **+2.4**, −1.1 | −1.3 |
| A follower's decoder passes over a signature that it has just seen; the rules still check it. Vouches are decoded into one block, and versions are prefetched as they are stored | −2.2, and +1.7 in a run that failed calls | About −1.5 |
| A leader's own vouches and its outcomes are prefetched. A copy trims its recent past four times a second | −0.1 | About −1 |
| An entry of four requests or more [fetches its records together](../internal/storage/store/lookahead.go), and large outcomes are kept too | −1.1; with 16 shards −3.9 | With 16 shards, a step takes 10% less |

**Together they gain less than their sum.** To spare one first touch of a line often just leaves it to the next user. These compare 90f08626 with the same plus these changes alone, side by side:

| µs a call | Before | After |
|---|---|---|
| The peak | 107.6, 110.5, 110.7 | 102.6, 103.7, 106.3 |
| Thin: `--shards 33 --rate 3200 --procs 1`, in rounds of 6 ms | 612, 603, 585 | 613, 579, 592 |
| `--shards 16 --rate 28000 --keys 50000` | 69.7, 71.1, 71.4 | 66.1, 68.2, 66.7 |
| `--keys 200000 --uniform --value-size 300 --cache-mib 32 --rate 12000` | 199, 199 | 189, 187 |
| `--payments 10000 --shards 32 --value-size 200 --rate 1500`, for a payment | 1,671, 1,735 | 1,680, 1,694 |

No answer was wrong. The spare outcomes take at most 4 MB. To make room under the cap on trusted lines, the walk of a trie, which no verdict needs, moved to `internal/storage/triewalk`.

Six runs of the whole peak on a machine of its own were void: the host withheld 10 to 42% of its processors, and both de848ec4 and the newer build failed calls.

## What did not pay

| Attempt | Result |
|---|---|
| [Following the tries of 24 shards together](looking-ahead-across-shards.patch), before their steps | −1.3 and +0.7%. It cost 3.5% itself. We had guessed that gets miss in the trie, but with a few busy keys in each shard most are found in the segment's map. It stays for large entries |
| [A flat table](a-table-of-cells.patch) in place of that map | −2.1 and −3.1%, but 1.4% by the profiles. A client could choose keys that collide in it, since the rules have no secret to seed it with. It also takes 25 trusted lines |
| A profile-guided build, with SHA-256 left out of the profile so that its state stays on the stack | −1.4, −0.1 and −1.7%. It no longer loses, but every dependency would be built twice |
| One processor for a server, not three | −4.7%, about half of it in system calls, and a median 2.5 ms longer. So little is lost by decoding on one core and running on another |
| Answering gets from the cache that direct reads use | Not built. By arithmetic it saves 1.7% with a few busy keys, and costs as much when keys are even |

## What stands in the way

**Of the cost:** no line of ours has over 1.5%. The largest parts that could still go are allocation and the collector, about 13% together, over forty places.

**Of the p99:** in rounds of 12 ms a call that misses no step takes 16 to 28 ms, and a missed step adds 4 to 12. So 35 ms needs nearly every step to be met, or shorter rounds. Rounds of 6 ms cost 99 µs against 84, once each.
In 24 ms a server used 15 ms of processor time at the median, 20 at the 90th percentile and 42 at the 99th. In the heaviest twentieth the excess was the collector's marking and sweeping (10.7 ms), and Pebble and the index (3.9). Beats and checkpoints did not stand out.
