# H125: a move that waits leaves the shard on two copies

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was the second half of [H66](bug-h66-silent-arbiter-after-a-lost-disk.md).

**How it showed.** Seed 1000077 of the simulator, at c119155. The move of a crashed holder's seat was committed, and a stayer then lost power. That one certifies nothing until it has heard the arbiter, a rogue that had fallen silent.
The leaver came back, and was sent nothing. For up to `grace` every new write was on two disks.
Who found it is not recorded.

**The cause.** The stayers must commit the mark without the leaver, and never count on it again. The rule for that was wider than it had to be: no message at all passed between them.

**The fix.** Two seconds after the mark, the leader starts to send the leaver entries, or a snapshot (`replica/leaver.go`). A stayer's signature [means what it did](bug-h57-stranded-move.md), by four rules:

| Rule | Why |
|---|---|
| Only what is committed is sent, and it goes past Raft. The answer moves no commit index, and completes no receipt | The leaver helps to commit nothing after the mark |
| A leaver that has the mark never stands for election | Its log now reaches the floor of a stayer that has lost its disk, and forgotten the move |
| It confirms nothing | Every log of the next roster has all that came before the mark, but a rogue could refill a stayer without what came after |
| Under a waiver its log counts as one of the roster that it left | It may have been sent a rogue's side branch, and the next roster confirms writes without it |

An answer with a later term ends the leader's term, as any follower's does. A leaver that has stood in vain could not follow otherwise.

| What we did not do | Why not |
|---|---|
| A stayer in doubt certifies a move that is already committed | A rogue can show it a rival from another branch. And in this seed its own commit had been lost with the power |
| The stayers count on the leaver again after a while | Any time-out is a correct run ([H57](bug-h57-stranded-move.md)) |

**What we got wrong.** At first the last rule also held once a waiver had seated the leaver again. At a second waiver its log, the newest, then gave way to an old backup (`TestLeaverThatAWaiverHasSeatedAgainGivesWayToNoOlderLog`).

**Tests.** `TestMoveOutlastsAPowerCutBesideASilentArbiter`, and the others in `internal/server/leaver_test.go`, one for each rule.

**Cost.** Replay changes, so the rules are 10 and 11. The leaver is sent at most one append a tick, and writes are never rationed for it, so on a busy shard it follows by snapshots.
Once it has the mark, older receipts that it has yet to confirm wait for the move. A rogue leaver that is being kept up can end a term as often as any follower.

**Attacked since,** in vain, on real processes. A move was stalled under load, while the leaver was killed, paused and emptied, and each stayer restarted. No read was stale, and plain calls never paused for 2 s.
When both stayers then lost their disks, the named waiver went on from the leaver with every acknowledged write. In a test, a rogue leaver that kept ending terms held a write up for 5 s at most.
