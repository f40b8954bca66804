# What a replay costs, and what came off it

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**Problem.** The second design cost a fifth more processor time than the first ([verify-then-act.md](verify-then-act.md#what-it-costs)), and one machine
is to carry 150,000 operations a second. A profile at 03a5866 put 44% in the witness, of which only 18 points were the reference itself. A server allocated 23 KB for each operation.

## How it was measured

The machine was busy with other work, so two builds ran at the same time on the same five cores. Compare within a row only. The last three rows had the batch interval fixed, and `--shifting`.

    ledgerwatch-lab bench --servers 4 --firms 4 --shards 332 --procs 2 --rate 11000 --keys 20000 --duration 20s

| Change | µs an operation, before | after | |
|---|---|---|---|
| Huge pages for the heap, by `madvise` | 171, 181 | 164, 174 | Not committed. Go has no setting for it, so it meant reading `/proc/self/maps` every second |
| A record's hashes and digests in lists that are used again; a feed parsed into spare memory; a batch of results as bytes; each seal once in the journal (f3fdf09) | 190 | 173 | Kept. Allocation fell by 38%, and bytes to disk by 21% |
| [Shared effects](shared-results.md) (e8b310c), at 8,000 a second | 212, 232 | 209, 228 | Kept |
| The log's last and last committed entries copied into the replica (2ad7bab), at 9,000 | 181 | 176 | Kept. Reading one hash from a cold log had been the hottest line of ours |
| A feed that no message waits for rests 250 ms, at 9,000 | 208, 202 | 202, 197 | Not committed. The median rose by 1 to 2 ms. It is the [third time](cheaper-steps.md) that this has failed to pay |

Together that is about 13%. The first version of the spare memory grew its lists by a quarter at a time, and a flood test showed a 4 MiB parcel allocating 613 MiB. They now double.

## What is left

A profile of the servers at e8b310c, at the load for each server of 108,000 a second on 24. The rows overlap.

| | Share |
|---|---|
| Replaying two peers, without what the server then does | 35% |
| The server's own steps, with their log and outbox | 21% |
| Raft, in all three replicas | 11% |
| SHA-256 | 10% |
| Allocating, and collecting | 8%, 3% |
| System calls | 7% |
| Checking signatures | 3% |

No function of ours has more than 3% to itself, and the hottest lines are first touches of memory. An operation is about 2.4 steps, each run three times, and its shard is
visited six times, a batch apart. By then 250 other shards have been through the cache.

**So 150,000 a second is not to be had by trimming.** We had hoped for a third from the bookkeeping, and got a tenth. What would change the count of steps is to batch across
shards, with one round for all that two servers share. [one-follower.md](one-follower.md) says why that has no proof yet. Fewer shards on a server do the same, with no change to the code.
