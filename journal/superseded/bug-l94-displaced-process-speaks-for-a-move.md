# L94: a displaced process spoke for a move

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed within the roster in which the second process starts. [L128](bug-l128-displaced-process-in-a-later-roster.md) extends it to later rosters. A first process in doubt is [L117](bug-l117-first-process-asks-last.md).

**How it showed.** Found by a tester of the fix of [L50](bug-l50-a-withheld-move.md). As [L93](bug-l93-a-disk-comes-back-with-a-move.md), but B's first process has run all along. Its firm took that machine for dead, and started B on another. The first reaches the arbiter and the rogue, and not the leaver.
It said that it held the move, the move was approved, and a write that the second process had helped to confirm was lost.

An answer that is only delayed does no harm. It names the question, and the arbiter asks a new one whenever a holder's doubt may end (`TestLateAnswerOfALostDiskApprovesNoMove`).

**Cause.** The first process has lost nothing, and cannot know of the second. Only the arbiter had heard of both, and it kept no note of that.

**The fix** is in `internal/server/displaced.go`. The arbiter stores the last process of each seat that has asked in doubt, and names it when it asks a stayer about a move. A stayer answers only if its disk has lived through that one.

- A doubt can also end because the leaver has asked. The leaver then shows a signature of the process that it doubts, so it cannot keep its seat by naming one that never was.
- A leaver that approves names the stream that it hears.
- A replaced arbiter asks the stayers before it passes a move on, so the next needs none of its notes.
- A note lapses after `grace`. By then the first process has met an honest peer, and has been shown the second.

**Cost.** Two kinds of row, more fields in `RosterAsk` and `MoveAsk`, and a round trip for a replaced arbiter. If a firm starts a second process and then goes on with the first, the arbiter approves no move in which that server stays, for up to `grace`. The leaver still can. The server logs why, and what to do.

**Tests.** `TestDisplacedProcessWithAMoveUndoesNoConfirmedWrite`, `TestDisplacedProcessSpeaksForNoMoveIfOnlyTheLeaverHasAsked`, `TestDisplacedProcessSpeaksForNoMoveToTheNextArbiter` and `TestLeaverKeepsNoSeatByNamingAProcessThatNeverWas`.

**Attacked.** By another tester. On real processes with no rogue, a former arbiter's note held up a move ([H174](bug-h174-former-arbiter-names-a-lost-process.md)). In tests only, a first process took the note back in two ways ([L116](bug-l116-displaced-process-asks-again.md), [L117](bug-l117-first-process-asks-last.md)).
