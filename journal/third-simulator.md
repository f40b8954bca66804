# The simulator of the third design

> **Current.**

**The problem.** [The model](model-of-epochs.md) checks the rules, and not the code. The old simulator had 6,000 lines, many of which said when a lost or forked write was to be excused.
The third design needs no excuse, so [the new one](../internal/lab/sim/sim.go) has under half of that.

## Decisions

- **An entry is final as soon as anyone could make its receipt.** The oracle reads frames as they leave, and counts a rogue's vouch as given. One sound member's signature on a short base is a breach too, since the other closer could be a rogue.
  So an attack need not be carried through to be seen.
- **No search for a linearization.** With Porcupine, 5 of the first 60 seeds were undecided after a minute each, because an outage leaves so many calls open. Now the final ledger proposes an order, and the same model checks it in one pass.
- **A storm stays within the promise.** One server's disk is hurt at a time, until the disks show three full members for every shard. Beside a rogue, a disk goes back only if every councillor has synced a newer seal.
  A disaster takes two or three members, and the firms then sign a `recover`. They name an earlier base only if no sound member is left, or some final entry is on no disk.
- **The shards must serve under one lasting fault:** a server that is away, cut off, wrong about the time, or still a rogue. While every fault ended with the storm, H464 stayed hidden.
- **A conspiracy beside the scripted rogues.** The rogue takes its own disk back while a third member is cut off. The plants `knows-empty`, `knows-old`, `two-closers` and `extend-base` are found in seeds that have it.
- **Real signatures.** A seed takes 0.35 to 0.45 s of one core, of which 29% is Ed25519. From 5 cores, that extrapolates to 20,000 seeds in 5 minutes on 32.

## What it found

No fork, lost write, wrong answer or framed server, in some 9,000 runs while the code and the simulator both changed. It found four stalls without end:
[H460](bug-h460-one-follower-dies-and-one-misses-an-entry.md), [H461](bug-h461-fill-in-step-with-its-sources.md), [H463](bug-h463-last-copy-on-a-drained-server.md) and [H464](bug-h464-silent-supplier-keeps-stand-ins-out.md).

A fifth, H462, follows from the rule that freezes copies. After a `recover` that lost nothing, a copy that was merely stale can never be shown to lead to the new base, if the ledger between is truncated.
Its server still takes a seat and never fills, so the next failure stops the shard until an operator discards that copy. The simulated operator does so, and the oracle accepts it.

## Plants

[43 bugs](../internal/lab/sim/plants_test.go) go into one build, each behind a switch. The simulator finds 34, each within 130 seeds of its theme, in 80 s on 5 cores with the build.
Three of those show only as a stop at one of the server's own invariants. `sync-incarnation` never stores the incarnation: to store it late changes nothing that a seed noticed.
`none-against` leaves the followers' signatures unchecked, since a receipt cannot encode two results.

It misses nine, in 100 to 150 seeds each. The reasons are our reading, and were not tested.

| Plant | Why |
|---|---|
| `third-consents`, `excuse-needs-fork` | No rogue names a process that never ran, or forges half an excuse |
| `root-receipt` | No rogue supplies records that match a false root |
| `root-on-ledger`, `era-entry` | They need a named base, together with a rogue or with a clock that stays behind |
| `keep-each` | It needs two signed bases on different branches, and the first to be certified |
| `keep-number`, `full-truncates` | The council tells of the epoch again, and the store truncates only below its own records |
| `reach-base` | A false word about being full seldom costs more than time. Two seeds broke under it in earlier versions |

Of the model's other rules, seven concern direct reads, which these runs did not have. Four bind operators (`sound-is-alone`, `recover-stops`, `recover-final`, `recover-falls-back`).
`both-stay` and `base-is-no-fork` are fixed by the formats, `seal-says-synced` is one check with `seal-with-nonce`, and `own-root` needs two rogues in one epoch.

## What it leaves out

The consensus library, rogue councillors, the transport, overload, torn writes, successor unions, access rules, and reads of old versions.
