# L94: a displaced process speaks for a move

> **Current.** Open. A fix is left to try.

**How it shows.** As [L93](bug-l93-a-disk-comes-back-with-a-move.md), but B's first process has run all along. Its firm took that machine for dead, and started B on another. The first reaches the arbiter and the rogue, and not the leaver.
It says that it holds the move, the move is approved, and a write that the second process had helped to confirm is lost. A first machine that has kept its [stamp](doubts.md) can do the same when its server is started again.

An answer that is only delayed does no harm. It names the question, and the arbiter asks a new one whenever a holder's doubt may end (`TestLateAnswerOfALostDiskApprovesNoMove`).

**Cause.** The first process has lost nothing, and cannot know of the second. Only the arbiter has heard of both, and it keeps no note of that.

**What is left to try.** The arbiter could store each process whose doubt it has ended, and take a stayer's word only from a disk that has lived through the last one.
The hard part is a doubt that ends because the leaver has asked. A rogue leaver must not keep its seat by naming a process that never was, and a new arbiter must inherit the notes. This was not built.

**Meanwhile.** Switch a machine off before you start its server on another.

**Test.** `TestDisplacedProcessWithAMoveUndoesNoConfirmedWrite`, which is expected to fail.
