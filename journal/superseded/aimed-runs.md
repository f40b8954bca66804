# Aimed runs

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

## The problem

[Five planted bugs](bug-t8-what-ci-left-out.md) went unnoticed in thousands of seeds. Either their rules had become needless, or the simulator could not reach them.
It was the second. Each rule is still the only thing between one attack and its harm, and no run played that attack.

## The runs

Seeds from 3,000,000 on each play one attack, on one shard, with no other fault (`internal/lab/sim/aimed.go`, and the rogue's part (`internal/lab/rogue/aimed.go`)).
The oracle is the same, and no earlier seed has changed. The seed's remainder by four chooses the attack.

| Plant | Why it was missed | The attack | What breaks without the rule |
|---|---|---|---|
| `any-hash-is-verified` | The scripts falsify a reply after the follower has signed the true one, and the client refuses that. Other lies end in a proof, which excuses what is not confirmed | 0, 1: the leader asks its followers to sign a false result | An invented value is accepted |
| `any-checkpoint-will-do` | `invented-snapshot` does its harm by a snapshot, which [the walk back to the commit](descent.md) now refuses | 0: the false result waits in a checkpoint, and witnesses are shown the log from there | The same |
| `stream-continues-from-anywhere` | So does `invented-line` | 1: the same, and the checkpoint claims another line | The same |
| `nuisance-is-not-ignored` | A follower also deposes a leader that gives no receipts. The rogues were slow to take the lead back, so the shard served in between | 2: the rogue takes it back at once | The shard never serves |
| `stayer-needs-no-mark` | Stayers on empty disks now wait by [another rule](bug-w1-three-empty-disks.md), and two old disks seldom came from one moment | 3: as a seat moves, both stayers go back to copies that were taken together | Confirmed writes are lost |

The reasons in the second column come from reading the code. What we measured is that each plant is now noticed within a few seeds, so CI seeks all five.

## What it costs

Five more builds in the stage `plants`, and eight short runs in `go test`. An aimed run finds only what somebody thought of, so it guards a rule and is no search.
