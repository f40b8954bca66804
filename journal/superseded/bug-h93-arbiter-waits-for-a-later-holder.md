# H93: an arbiter that has forgotten nothing waits for a later holder

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. [The fix of L27](bug-l27-a-forgotten-move.md) had caused it.

**How it showed.** Seed 2504 of the simulator, at 34e27f0. A rogue took a seat, never answered the arbiter, and was evicted. The arbiter had run since the union was founded, and had heard all three of the first holders.
It did not approve the move of that seat, so the shard stayed on two copies. An honest successor that dies at once does the same.

**The cause.** For `grace` after any start without a stamp, the first included, an arbiter approved a move only once it had heard from the leaver. That was so even of a leaver that took its seat after that start.

**The fix.** Once all three holders of one roster have said that they know of no move and have certified none, the arbiter needs no word of those whom later moves seat (`forgotNoRival`).
Had the next roster existed before the arbiter's start, an honest stayer would have certified it. So the arbiter cannot have forgotten a move from there on. A waiver needs no stayer, so its roster is asked afresh.

**The cost.** The arbiter signs sooner. That is wrong only if that stayer has lost its disk as well, and those two losses already allow a rival of the first move.

**A second reader** finds that the argument holds with one rogue and one lost disk, by reading alone. If the arbiter has forgotten anything, that was the one loss. So the honest stayer of the next move still has its disk, and had it certified that move it would have said so, or named a later roster.
It rests on a marked replica never giving up its log, as the leaver's word already did. It has since been attacked in vain by [random histories](doubts.md#what-was-tried-against-it-in-vain).

**Tests.** `TestSeatOfASuccessorThatNeverAnsweredTheArbiterMoves`. `TestArbiterThatHasHeardOnlyTheStayersMovesNoSuccessor` shows that answers from after the move do not do.

**What is left.** An arbiter that has not heard all three of any roster since its start still waits, as in [H66](bug-h66-silent-arbiter-after-a-lost-disk.md).
