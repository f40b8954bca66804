# L50: a withheld move and a waiver undid confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. An approver asks both stayers first.

**How it showed.** In a test of the excuse that a log "has gone on by a move" ([L18](bug-l18-waiver-elects-a-fork.md)), with one rogue and one lost disk. A is the rogue. It has B certify the move of C's seat, and keeps that move to itself.
B loses its disk, hears from the arbiter of no move, and is refilled by C and a second branch of A's. A write is confirmed. A then has the move approved, which stops the shard, and `status` names a waiver.
Under that A starts from its first branch, at a checkpoint that B had certified, so that nobody sees the fork. That branch has the move's mark, and B gave way to it. The write was gone, with no proof.

**The cause.** A stayer's signature on a move stayed good for ever, though its promise to do without the leaver was lost with its disk. The excuse itself is sound as long as nothing is confirmed on a branch that an approved move has left.

**The fix.** Before it signs, an approver asks both stayers whether they still hold the move, and their answers last for `patience` (`internal/server/affirming.go`).
After a stayer has lost its disk, nothing is confirmed until it or the leaver has [asked the arbiter about moves](doubts.md), and the leaver has let it join. The first voids its answer at the arbiter, and the second at the leaver.
A leaver that asks again meanwhile is not answered, or it could keep its seat by asking.
So either the move is approved first and the holders hear of it, or it is never approved. Nothing is stored: an approver that restarts asks again.
If the leaver or an arbiter is proven guilty nobody is asked, as both stayers are honest.

The withheld move no longer stops the shard either, which was a cousin of [H57](bug-h57-stranded-move.md).

**Tests.** `TestWithheldMoveAndAWaiverUndoNoConfirmedWrite`, `TestStayersWordOnAMoveIsLostWithItsDisk`, `TestLeaverKeepsNoSeatByAskingAboutMoves`, `TestMoveThatIsWithheldUntilItsSignerIsRefilledLosesNoWrite`.

**The cost.** Two frames, and a round trip in each move. An approver must now reach both stayers, and not only their leader. Until one does, the shard serves on two copies.

**Not covered.** A stayer whose old process still runs beside the one with the new disk could answer the arbiter for it, which is [L94](bug-l94-displaced-process-speaks-for-a-move.md). Three other attacks on this fix worked, and are mended: [L51](bug-l51-an-answer-from-a-lost-stream.md), [H78](bug-h78-a-kept-move-holds-up-another.md) and [L93](bug-l93-a-disk-comes-back-with-a-move.md).
