# H201: no seat moved for a day after an arbiter had handed over

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** The tester who checks every promise found it, on real processes and with no fault. The arbiter's key was changed by the guide, and its old self was stopped ten seconds later. Then a holder's key was changed.
That seat did not move, and the shard confirmed nothing. `status` asked for the arbiter's old self.

**Cause.** For `grace` the new arbiter approved only a move that the old one passed on just then. The [handover](doubts.md) that the holders keep ended their doubts, but never reached the new arbiter.

**Fix** (`internal/server/approving.go`). An approver asks both stayers about each move anyway. They now say whether every former has handed over, and the word of both is enough.

**Why that is safe.** One stayer is honest. The old arbiter handed over knowing the amendment and no other roster than that stayer knows, so it had approved no rival. It approves none later unless its disk goes back.
It then needs the word of the rival's leaver, which is that same stayer, and which answers nobody who lacks the amendment.

The old arbiter's [notes of second processes](bug-l94-displaced-process-speaks-for-a-move.md) come with its handover. A stayer passes on only one that it had from that arbiter itself, and only if its disk has lived through those.

**Tests.** `TestDisplacedProcessPassesOnNoHandover`, and `TestSeatMovesWithoutAFormerArbiterOnlyIfItHasHandedOver`, which also shows that one stayer's word is not enough.

**Cost.** More fields in `MoveAnswer` and `RosterAnswer`, and a row. If a stayer has since lost its disk and the leaver is gone, or two holders have lost theirs, the old arbiter must be started again within `grace` ([H66](bug-h66-silent-arbiter-after-a-lost-disk.md)).

**Attacked.** By another tester, on real processes. A seat moved after the arbiter was drained, but not if a stayer had also lost its disk, even with the old arbiter running ([H174](bug-h174-former-arbiter-names-a-lost-process.md)). Reading found no way to two approvals; no rogue was run.
