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
[H460](bugs/bug-h460-one-follower-dies-and-one-misses-an-entry.md), [H461](bugs/bug-h461-fill-in-step-with-its-sources.md), [H463](bugs/bug-h463-last-copy-on-a-drained-server.md) and [H464](bugs/bug-h464-silent-supplier-keeps-stand-ins-out.md).

A fifth, [H462](bugs/bug-h462-stale-copy-after-a-recover.md), followed from the rule that freezes copies.

## Plants

[48 bugs](../internal/lab/sim/plants_test.go) go into one build, each behind a switch. Storms find 34, and each may take up to 2,000 seeds of its theme. The other 14 have scripts. One run took 132 s on 5 cores, with the builds. In another, on a crowded machine, `delete-later` was still unfound after 330 s, so it has a script now. All 48 then took 160 s.
Three of the 34 show only as a stop at one of the server's own invariants. `sync-incarnation` never stores the incarnation: to store it late changes nothing that a seed noticed.
`none-against` leaves the followers' signatures unchecked, since a receipt cannot encode two results.

Storms missed nine, in 100 to 150 seeds each. More random rogues would still have needed luck, so [each attack is a script](../internal/lab/scenariotest/model_test.go) on the simulator's stage, under the same oracle.
It must pass without its plant, and fail with it under both of its seeds. A panic does not count: one plant at first seemed found, and had only crashed.

| Plant | What then goes wrong | A second defence |
|---|---|---|
| `third-consents` | A process that never ran is seated, and the shard stops | None: a closer signs whatever process its peer wishes for |
| `excuse-needs-fork` | A write is lost, and an honest server can be convicted | |
| `keep-each` | Nobody supplies the certified base | |
| `keep-number` | An honest server vouches twice, and can be convicted | The council's word, which the script holds back |
| `root-receipt` | An honest server vouches for false results | The next true receipt marks the copy as diverged, so no client accepts them |
| `root-on-ledger` | An empty server takes the lost branch, and is frozen | A state names its own entry, so the model's false result does not follow. That is not planted |
| `full-truncates` | A write is lost | The store truncates only below its own records. Both are planted |
| `era-entry` | Two writes have one revision | True clocks, so the script puts them back |
| `reach-base` | After two lost disks and a `recover`, the shard does not serve | The model's own attack needs direct reads |

Of the model's other rules, seven concern direct reads. Six bind operators or their advice (`sound-is-alone`, `recover-stops`, `recover-final`, `recover-falls-back`, `tail-seconded`, `tail-of-last`).
A plant of the last in the check of tails alone went unnoticed by `TestAnAbandonedTailIsNoBase`.
`both-stay` and `base-is-no-fork` are fixed by the formats, and `own-root` needs two rogues in one epoch.

## What it leaves out

The consensus library, rogue councillors, the transport, overload, torn writes, successor unions, access rules, and reads of old versions.
