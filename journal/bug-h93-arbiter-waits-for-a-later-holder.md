# H93: an arbiter that has forgotten nothing waits for a later holder

> **Current.** Open. [The fix of L27](bug-l27-a-forgotten-move.md) caused it, and was kept, since that bug lost confirmed writes.

**How it showed.** Seed 2504 of the simulator, at 34e27f0. A rogue took a seat, never answered the arbiter, and was evicted. The arbiter had run since the union was founded, and had heard all three of the first holders.
It did not approve the move of that seat, so the shard stayed on two copies. An honest successor that dies at once does the same.

**The cause.** For `grace` after any start without a stamp, the first included, an arbiter approves a move only once it has heard from the leaver. That is so even of a leaver that took its seat after that start.

**What might mend it.** Once all three holders of one roster have answered, a move that the arbiter has forgotten would need an honest one of them to have forgotten it too. So later holders might be spared.
That was not tried: it lets a server sign sooner, and gives up a defence against two disks that go back.

**Test.** `TestSeatOfASuccessorThatNeverAnsweredTheArbiterMoves`, which is expected to fail. It passes if the successor answers before it dies.
