# Rogues: how they cheat, and how fast they are caught

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [verify-then-act.md](verify-then-act.md): the figures and outcomes before "On the second design" are of the first. How a rogue is built stands.

P3 and P4 can only be tested against servers that really cheat. A rogue that reports itself, or that a test
helps along, would show nothing.

## How a rogue is built

A rogue is the released server, with an owner who stands in three places: before `Handle`, in place of the
reference's `Step`, and after `Seal`. It has the server's key. The alternative was a switch for each behaviour inside
the server; it was not tried, because the released program would then link it.

- **Forks.** Changing one message is no fork but a deviation, and the receiver proves it alone. So a rogue keeps a
  second chain that differs from its log in one prompt, which does nothing in either. Both replay cleanly, and only
  comparing hashes finds them. The test insists that these three behaviours, and no others, are proven by a fork.
- **Twins.** A second incarnation that merely exists is no more guilty than a paused process. This one runs on a
  copy of the disk, and answers a read without vouchers. It is proven because it answers the challenge that follows;
  if it did not, it would stay suspected, like `lie-then-wipe`.
- **Snapshots.** `bad-snapshot` does not wait for a follower to lag. It offers an old, genuine root as a newer one.

## Figures

    LEDGERWATCH_LONG=1 go test -count 1 -v -run TestLong ./internal/lab/roguetest | grep figures:

The worst of three runs (commits 75a0a4a, afc8bd1 and 1031c7f; 181 to 194 s each), on a 32-core AMD EPYC virtual
machine with 128 GiB and one virtual disk. Six unions run at once, and other work shared the machine: its load
average was 90 to 130 as the runs ended. A union has 6 firms, 6 servers, 6 gateways, 12 shards, 4,800 keys beside the
load's, and a patience of 5 s. Six clients each offer an operation every 6 ms. Times count from the strike: until
`ledgerwatch-verify` has accepted the file from one gateway, and until every honest server and gateway holds a proof.

| behaviour | proof | verified, s | everywhere, s | KiB |
|---|---|---|---|---|
| bad-checkpoint | deviation | 1.5 | 1.7 | 378 |
| bad-snapshot | deviation | 1.1 | 1.4 | 391 |
| double-vote | deviation | 1.5 | 1.7 | 317 |
| false-absent | deviation | 1.4 | 1.4 | 384 |
| false-voucher | deviation | 1.6 | 1.8 | 292 |
| forged-write | deviation | 1.5 | 1.6 | 316 |
| fork | fork | 0.9 | 1.0 | 3 |
| fork-client | fork | 3.4 | 3.5 | 30 |
| fork-offset | fork | 0.8 | 0.9 | 1 |
| lie-then-silent | deviation | 2.8 | 2.9 | 299 |
| mutate | deviation | 2.3 | 2.4 | 384 |
| no-quorum-round | deviation | 2.4 | 2.5 | 406 |
| replayed-write | deviation | 1.8 | 1.9 | 384 |
| stale-read | deviation | 1.2 | 1.4 | 378 |
| twin | deviation | 3.3 | 3.4 | 21 |
| unreplicated-ack | deviation | 1.4 | 1.5 | 379 |
| wrong-value | deviation | 1.0 | 1.1 | 390 |
| fork-client, to one quiet client among 320 (clients, not servers) | fork | 3.4 | 3.7 | 63 |
| wrong-value on a shard of 100,000 keys | deviation | 0.9 | 1.0 | 638 |
| wrong-value, from the return of a server and a firm that were away | deviation | 0.6 | 1.2 | 386 |

These sizes depend on where in its segment the lie falls; `TestLongLargestProof` builds the largest on purpose.

| case | outcome | s |
|---|---|---|
| silent | suspected by every honest server and gateway | 12.1 |
| ignore-firm | the same | 11.9 |
| slow-feed | the same | 11.9 |
| lie-then-wipe | the same, and good conduct does not clear it | 14.9 |
| a firm cut off, and healed | everyone trusts everyone | 4.5 |
| the same during challenge-flood | | 4.3 |
| the same during frame | | 3.9 |

Suspicion takes two patiences to reach everyone, since each member must wait for itself (R12).

Truncation, with a retention of 2 s and a grace of 4 s. The peaks of two successive spans of 42 s, in MB; the disk is one server's:

| rogue | log | all rows on disk | files | audit lag, s |
|---|---|---|---|---|
| none | 0.53, 0.56 | 3.5, 3.4 | 26, 42 | 0.88, 0.83 |
| lazy-witness | 0.52, 0.57 | 3.4, 3.5 | 26, 42 | 0.84, 0.81 |
| withhold-release | 1.62, 1.39 | 4.9, 4.1 | 26, 43 | 0.82, 0.81 |

The files are not flat in so short a run, because Pebble's write buffers and first level are still filling. So the
test weighs the rows, and the files were measured once over ten minutes (commit 22cc461), with `du -sm` every 5 s:

    ledgerwatch-lab up --dir D --firms 6 --servers 6 --shards 12 --retention 2s --grace 4s --rogues s2 --procs 2
    ledgerwatch-lab fault --dir D rogue s2 withhold-release
    ledgerwatch-lab bench --dir D --rate 2000 --mix 50,0,50,0 --keys 2000 --duration 10m

From the second minute on, each honest server's directory stayed between 136 and 174 MiB: at most 174 until the
sixth minute, and 171 after it.

## What went wrong

- The first version struck shards that had taken no state root yet, so its proofs (under 80 kB) needed no exhibits.
  The tests now fill every shard first.
- `ledgerwatch audit` gave a clean bill to a receipt from a private branch, just before the witnesses exposed its
  server. It meant to wait for their comparison, but looked only at receipts older than that one (fixed in 22cc461).
- The truncation test first compared all rows. In a fourth run, which passed, they rose by a factor of 1.39 against a
  limit of 1.4 while the log shrank: the samples had caught the log's journal, which fills and empties, at different
  sizes. Now the journal has a fixed bound and the other rows keep the same limit. In one run they went from 1.15 to
  1.16 MB with no rogue, 1.11 to 1.22 with `lazy-witness`, and 2.75 to 2.51 with `withhold-release`.

## On the second design

A replica now replays a message before it acts on it, and a client accepts only a result that two firms have signed. So the tests ask
for more than a proof. After every behaviour the history that six clients and two gateways recorded must be linearizable, and
4,800 records that the load never touched must read as they were written. That holds for the forks too, whose branches give the same
results. A lie to a client now travels with the follower's real acknowledgement, which is the best second signature that a rogue has.

### Times to proof

The same command, machine and union as above, with two gateways added to the load. The worse of two runs, with three or four unions
at once on six cores. Other work shared the machine, whose load average was 40 to 150.

| behaviour | proof | verified, s | everywhere, s | KiB |
|---|---|---|---|---|
| bad-checkpoint | deviation | 2.1 | 2.3 | 161 |
| bad-snapshot | deviation | 1.2 | 2.3 | 434 |
| double-vote | deviation | 0.9 | 1.8 | 429 |
| erase-shard | deviation | 0.9 | 1.6 | 125 |
| false-absent | deviation | 1.7 | 2.2 | 373 |
| false-expired | deviation | 1.4 | 1.8 | 454 |
| false-voucher | deviation | 0.7 | 1.1 | 183 |
| forged-write | deviation | 1.9 | 2.1 | 391 |
| fork | fork | 1.6 | 2.0 | 1 |
| fork-client | fork | 2.5 | 2.7 | 14 |
| fork-offset | fork | 0.4 | 0.6 | 1 |
| huge-term | deviation | 0.9 | 2.1 | 127 |
| lie-then-silent | deviation | 1.0 | 1.7 | 361 |
| mutate | deviation | 1.6 | 2.3 | 463 |
| no-quorum-round | deviation | 1.3 | 1.7 | 386 |
| replayed-write | deviation | 1.1 | 1.2 | 416 |
| stale-read | deviation | 1.5 | 2.2 | 378 |
| twin | deviation | 2.2 | 2.7 | 23 |
| unreplicated-ack | deviation | 1.3 | 2.4 | 426 |
| wrong-value | deviation | 1.7 | 2.4 | 348 |
| fork-client, to one quiet client among 320 | fork | 3.1 | 6.4 | 20 |
| wrong-value on a shard of 100,000 keys | deviation | 1.5 | 1.5 | 681 |
| wrong-value, from the return of a server and a firm that were away | deviation | 1.0 | 2.2 | 418 |

The slowest behaviour is verified after 2.5 s, against 3.4 s before. Single rows differ by up to 0.7 s for the worse, which is within
what one row differs between runs. With 320 clients the proof took 6.4 s to be seen everywhere, against 3.7 s; the cause was not looked for.

| case | outcome | s |
|---|---|---|
| silent | suspected by every honest server and gateway | 12.9 |
| ignore-firm | the same | 12.4 |
| slow-feed | the same | 13.4 |
| lie-then-wipe | the lie is refused, and every honest server and gateway holds an admission of loss | 1.1 |
| invented-snapshot | nothing is installed, and the same admission | 3.9 |

With a retention of 2 s, the logs' peaks in two successive spans were 0.66 and 0.73 MB with no rogue, 0.68 and 0.70 MB with
`lazy-witness`, and 1.97 and 1.75 MB with `withhold-release` (one run).

### What the new rogues achieve

The first five are attacks that broke the first design.

| behaviour | its attempt | what comes of it |
|---|---|---|
| huge-term | A round with term 2^61−1 to both peers on every shard, sent directly and again as a send challenge. | No effect, and a proof. |
| erase-shard | Reminders that would have honest replicas open blank, false entries for one follower, and an empty log and state in a higher term for both. | No effect, and a proof. |
| false-expired | Applies a put, answers `Expired`, and logs the put again once it is overwritten. | The write applies once, and a proof. |
| invented-snapshot | Has a side stream certified, follows it with an invented checkpoint, and offers a forged record by a correct run from there. | No witness starts there. It ends in an admission of loss. |
| zombie | Unmodified copies of the server: one displaces the first process, four more restart towards one follower, and the first comes back for that follower and half of the clients. | No stale read. Those clients are served through the followers. The worst shard gave 65% as many answers as the best. |
| end-terms | Starts an election or hands over, five times a second on every shard. | Both peers ignore it. No shard was silent for over 1.9 s. |
| censor | Takes leadership, logs and replicates every request, and lets no receipt out. | It is deposed and ignored, for longer each time. In four runs no shard was silent for over 8.5 s, and the worst gave 54% as many answers as the best. |
| withhold-certificates | Certifies no checkpoint until it releases it. | Nothing that a client notices. |

To see that the attempts are real, two rules were taken out of the honest program by hand. With a certificate accepted for any checkpoint
of its stream, `invented-snapshot` made the history non-linearizable. With offers and huge terms acted on unverified, so did
`erase-shard`, and `huge-term` left six shards of twelve with no honest leader.

### What they found

None of these harmed a record. Each let a rogue stop or slow a shard by a correct run, and each was mended in the server.

- **Handing over as a weapon** (`end-terms`). A rogue leader handed over to one honest replica again and again. The other charged each
  election to the candidate, and ignored it. One shard served nothing for a minute. A term that was handed over is now no fault of the candidate's.
- **A term that one replica never hears of** (`zombie`). The rogue won it with the old leader's vote. The third replica went on relaying calls to the
  old leader, and ignored it for giving no receipts. It now forgets a leader whose replay follows another in a later term.
- **Ignoring in turns** (`censor`). One replica ignored the leader, found itself without one, and heeded it again just before the other
  lost patience. Each also blamed the other for deposing it. One shard was silent for 42 s. A replica now keeps ignoring for a while if the
  third still follows, and blames no election against a peer that it wants rid of too.
- **One call a second** (`zombie`, and the simulator). A leader that answered only relayed calls held a client to the pace of its relays.
  Each receipt that comes that way now lets more calls follow.

The tests of harmless rogues now also demand that no honest replica ever ignores another. After these mends all 33 behaviours ran once
more, five unions at a time, and passed (commit f08d4e0). The slowest proof was verified after 2.4 s, and the last was everywhere after
3.2 s. No shard was silent for over 8.6 s under `censor`, or 2.1 s under `end-terms`.
