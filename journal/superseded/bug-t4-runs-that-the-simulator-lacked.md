# T4: the runs that the simulator lacked

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Thousands of seeds passed on code in which a returning server made both its peers erase a shard (L1), and a leaver deleted the last copy (L2).

**The cause.** No run wiped a server that had no seat, or was free of both rogues and lost disks, and no storm lasted 40 s. And the oracle judged only what clients
were told. Where enough disks had failed it conceded any loss, even one that an honest server had completed by erasing a sound copy.

**The fix.** `sim/copies.go` judges every step of an honest replica. What it has committed only grows, but for an opening that says otherwise. And if the step drops
a committed write, another honest server must have that on its disk. To know that, the oracle starts a server on a copy of each disk, and looks at its log.
Lost disks excuse nothing here. The exceptions are listed at the top of that file: a disk that was heard from just before it was lost, a branch that a fork or a waiver has
ended, and two rogue firms.

Seeds from 2,000,000 on are *long runs* (`sim/sagas.go`), with storms of 61 to 80 s. The earlier seeds have the faults and the load that they had.

| Last digit | Run | Broken at fc58454, of seeds 2,000,000 to 2,000,199 |
|---|---|---|
| 0, 1 | No rogue, and no lost disk | 0 of 40 |
| 2, 3 | Holders leave and come home in turn, most on empty disks | **L1:** 3 of 40 erase the shard (2000032, 2000053, 2000173), and 3 more stop it |
| 4, 5 | Both stayers lose their disks as a seat moves, then a waiver | **L2:** 28 of 40 erase the last copy (2000005, 2000014, 2000024, …) |
| 6, 8 | Lost disks, also of servers with no seat; 8 has a rogue | 7 of 40 erase the last honest copy (2000008, 2000096, …) |
| 7, 9 | A rogue; 9 is otherwise as 2 | 0 of 40 |

A seed repeats only on one commit. With the fixes for L1 and L2, seeds 2,000,000 to 2,000,399 pass.

**What else the runs found,** both in rules that were new:

- A follower that was cut off while its peer restarted gracefully never confirmed anything again. The new stream had joined by its farewell, so the follower's replica still heard the old one,
  and its witness waited for that one to commit. A later stream now counts too. `TestFollowerThatMissedAGracefulRestartConfirms`.
- A restarted client read its high-water marks before its stored moves, and so looked for those shards at their first holders. If one of them was back in another seat,
  its hint led to itself, for ever. `TestRestartedClientFindsAShardWhoseSeatsHaveChanged`.

**What a wide search reports today.** One core plays about 2.9 light seeds a second, 1.1 heavy ones or 0.9 long ones:

    go run ./cmd/ledgerwatch-lab sim --seed 1 --seeds 20000

Seeds 1 to 20,000, and 4,000 from 1,000,000, were each played once, but on a series of commits from 8738175 to df92ee8. No one commit is known to pass them all. None lost a confirmed write or gave a wrong answer. These failed:

| Seeds | Cause | Now |
|---|---|---|
| 3114, 15606, 1002563 | [A48](bug-a48-proof-leaves-after-a-revocation.md), [H91](bug-h91-floor-on-a-tail-that-is-cut.md), [A49](bug-a49-challenge-for-a-handover-that-is-reached.md) | Fixed |
| 990, 1003242 | [H90](bug-h90-passed-over-copy-keeps-a-seat-away.md), [H92](bug-h92-doubts-that-wait-in-a-circle.md) | Open, and still reported |
| 2448, 2738, 7598, 14598 | [H66](bug-h66-silent-arbiter-after-a-lost-disk.md) | Open. The oracle now has the silent server answer in the end |
| 1478, 5446, 9556, 14084 | The oracle was wrong | [Replaced](replaced-tests.md) |

A second pass found 1078 at df92ee8, and 598 once H92 was mended, each with a rogue and two old disks. The shard waits for a second waiver, as [L35](bug-l35-copy-of-a-lost-branch.md) has it do, and the simulator's firms sign only one. That is still reported too, and so is 2504 at 34e27f0, which is [H93](bug-h93-arbiter-waits-for-a-later-holder.md).

**Tests.** `TestPromisesHoldInLongRuns`, `TestLongPromisesHoldInLongRuns`, and the planted bugs `any-snapshot-descends` and `plantsForLongRuns`.

**Limits.** A saga is played twice, since seats that leave home more often are kept away for minutes by design. A server that comes back empty and has no seat never has
the two entries of its opening released; they take no room, and the oracle lets them be. No planted bug takes out the anchors, or the wait for both peers' commits:
[the model](bug-t7-snapshots-in-the-model.md) covers those. One that has a waiver release a better copy at once was not noticed in a few hundred seeds, and is not kept. Values are still small, and no machine is ever full.

**The cost.** Some seconds more of tests.
