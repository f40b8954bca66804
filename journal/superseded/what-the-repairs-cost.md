# What the repairs cost

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Each bug's own file has the details. This sums them up against fc58454.

## Speed

One 32-core machine with nothing else on it, the two commits in turn, four timed runs of each after one to warm up:

    ledgerwatch-lab bench --json --shards 32 --rate 10000 --keys 10000 --duration 15s

| Median, and range | fc58454 | f9012a0 |
|---|---|---|
| Servers' processor time for an operation, µs | 926 (912 to 944) | 932 (928 to 944) |
| Clients', µs | 215 (210 to 222) | 220 (218 to 223) |
| p99 of a write, ms | 9.2 (8.8 to 9.3) | 9.5 (8.4 to 9.7) |
| Bytes written to disk for an operation | 8,724 (8,551 to 8,872) | 8,805 (8,682 to 8,976) |
| Audit traffic against data | 6.1% | 6.1% |

Each difference in the servers' time and the disk is within the range of the runs. That is a light load. The peak has not been measured again, so [the figures of speed](../../docs/performance.md) all predate the repairs.

After that a client began to [sync each receipt before it hands out the result](bug-l16-confirm-forgets.md#after-a-crash), which is the dearest fix. With a whole union on two cores, and one firm cut off for 12 s:

    taskset -c 0,1 ledgerwatch-lab comeback --json --shards 32 --rate 2500 --keys 10000 --memory-mib 512 --fault-at 3s --restart-after 12s --duration 32s

| Median, and range of four | fc58454 | bc7f9bd |
|---|---|---|
| Servers' processor time for an operation, µs | 358 (344 to 372) | 366 (320 to 385) |
| Gateways' and clients', µs | 131 (124 to 137) | **249** (243 to 255) |
| Median write, ms | 22 (21 to 23) | **27** (24 to 29) |
| p99 of a write, ms | 50 (43 to 60) | **87** (61 to 146) |
| Until the audit lagged under 10 s | 13.3 (12.3 to 13.4) | 9.4 (8.3 to 10.5) |

The first command again, once the changes to moves, doubts and results were in. These are the two timed runs of each that the machine's host did not disturb:

| | fc58454 | c793c83 |
|---|---|---|
| Servers' processor time for an operation, µs | 914 and 916 | 840 and 847 |
| Clients', µs | 210 and 214 | **305 and 308** |
| Median write, ms | 4.7 and 5.1 | **7.7 and 7.5** |
| p99 of a write, ms | 8.4 and 8.9 | **18.9 and 17.4** |
| Audit traffic against data | 6.3 and 6.1% | 5.2% |

The fixes that came with rules 10 and 11 added nothing that this load shows, although each batch is now [noted in memory](bug-l126-waiver-beside-a-disk-with-its-stamp.md):

| Median, and range of four | c1191550 | 57cba719 |
|---|---|---|
| Servers' processor time for an operation, µs | 828 (820 to 842) | 840 (836 to 844) |
| Clients', µs | 289 (266 to 295) | 292 (284 to 305) |
| Median write, ms | 7.5 (7.0 to 7.7) | 7.6 (7.5 to 8.0) |
| p99 of a write, ms | 19 (17 to 21) | 19 (18 to 25) |

[A burst of large reads](bug-c31-values-beyond-the-limit-on-memory.md) is much slower on a server with little memory, and [the lowest limit](../bugs/bug-c33-one-firms-largest-frames.md) is 384 MiB, where it was 344. [An export](bug-w56-imported-history-is-its-writers-word.md) makes a signed read for each key, and [an import](bug-w54-import-writes-a-record-twice.md) up to three more reads.

## Disk

- A log has one more hash for each entry, and a replica keeps up to 32 bytes a write to show [descent](descent.md).
- A server that has left a shard [keeps its copy](keeping-the-last-copy.md) until the holders say that they have it.
  All three must say so, [however long that takes](bug-l183-third-copy-erased-after-grace.md). If it is invited back meanwhile, it [holds the shard twice](bug-l182-leaver-erases-the-third-copy.md).
- A replica that [gives way](bug-l9-giving-way.md), or whose [disk is old](bug-l7b-kept-signatures-again.md), holds the shard twice until it is refilled, and confirms nothing meanwhile.
- A replica keeps 16 bytes an entry **for ever**, so that clients can [ask whether it has gone back](bug-w2-a-shard-that-went-back.md). That is about 250 GB a year for each server at the design load.
- Old versions are [kept until they are fetched again](bug-l37-history-freed-with-the-old-copy.md), and a witness [shelves](bug-l65-witness-away-beyond-grace.md) 32 bytes an entry for one that is away.
- Proofs, and signatures that wait to be compared, are on disk.

## Availability

- A new union needs `ledgerwatch init`. A shard whose three logs are empty waits for the firms.
- A second lost disk waits until the first is refilled. A backup is refilled, or waits.
- A planned stop spares a join grant only until the machine reboots.
- A client refuses a shard that has gone back, until a waiver or a proof says why.
- A gateway whose disk is full refuses calls. An import needs all three replicas of each shard.
- A client's first call to each shard waits up to a second for the witnesses. A new stream or leader costs it a round trip.
- Under a waiver or a restore, two logs that conflict without explanation wait for the firms.
- After a reboot, a lost disk or a waiver, a shard confirms nothing and moves no seat [until those who would know of a move answer](doubts.md#what-it-costs), or for `grace`. No amendment ends that wait.
- A shard **stops** if a waiver has [missed a move](bug-w33-plain-reads-after-a-missed-move.md), or has [left out what may be the last copy](bug-l96-waiver-leaves-out-the-last-honest-copy.md), until a second waiver or an eviction. A rogue can bring either about beside a reboot.
- If every log ends before a move, confirmations after a waiver [wait for that move's leaver](bug-l180-leaver-of-an-unfilled-move.md) too.
- After a reboot, confirmations also wait until the arbiter has [noted the new process](bug-l117-first-process-asks-last.md).
- `charter publish` refuses [more](bug-l132-one-amendment-evicts-every-holder.md) [evictions](bug-l127-early-eviction-of-the-last-copy.md), unless the loss is accepted. A server with [many seats](bug-c42-limit-on-memory-ignores-seats.md) needs a higher `--memory-mib` to start.
- A move's approver [must reach both stayers](bug-l50-a-withheld-move.md). Some true reads of a leaver are [given up](bug-w29-stale-read-is-confirmed.md) if their keys have changed.
- Once a result is given up, `Confirm` fails for as long as the client is open.
- One firm gets at most half of a busy server's time and workers, and a quarter of `--memory-mib`.
- After a waiver, [a leader in doubt](bug-l171-leader-in-doubt-is-left-out.md) has nothing confirmed, and a holder that [could not yet answer](bug-l202-grace-ends-before-a-claim.md) is awaited beyond `grace`.
- After a waiver, a restore or a proof, a condition on an earlier revision [is refused](bug-w160-revision-from-before-a-waiver.md) until its key has been read again through the same gateway.
- A conditional write that asks for confirmation [first waits](bug-w170-revisions-that-repeat.md) for its read to be confirmed: 3 s in all, where it took 1.5. **On a key that is written more often than every 1.5 s, it [keeps conflicting](bug-h291-confirmed-txn-starves.md).**
- An import makes three more reads and two more writes for each record, and leaves alone any key that it [cannot show to be its own](bug-w137-imports-through-two-clients.md).
- `amend restore` refuses copies from before a waiver if a disk is from after it. A server refuses [a `--run-dir` that it cannot use](bug-l161-stamp-of-a-third-user.md).

## Formats

The rules became 6 and 7, then 8 and 9, and then 10 and 11. The protocol became 2, 3 and 4. Nothing that an earlier build wrote can be read. These have changed: a log's running hash, join grants, votes, openings, checkpoints,
the record of a client's session, waivers, a backup's manifest, the status frame, a client's directory, a signed charter's file, replies, moves, verdicts, bundles, exports, imported histories, and the bounds of evidence. There are new frames and new kinds of row on disk.

Since rules 10 a client's `high-water` file has version 4, so an older one must be deleted. A backup's manifest has a further field, imports keep intents under `.imported/`, and a server's disk has more rows. The rules and the protocol are unchanged by those.
