# L47: a former arbiter passed on a rival of a move that it had forgotten

> **Current.**

**How it showed.** In writing down [the argument](doubts.md). The arbiter approves a move, loses its disk, comes back on the far side of [L27](bug-l27-a-forgotten-move.md)'s fork, and is drained there. It passed the rival to the next arbiter, which approved it.

**Cause.** Only an arbiter that approves asked the leaver first. And what it had passed on was kept only in memory.

**Fix.** It needs the leaver's word to pass a move on too, and stores the move first. Once it has been replaced for `grace`, the next may have approved a move without it. So it says so, and that one then needs the leaver's word itself.

**Limit.** The two count `grace` apart. One that was cut off when it was replaced still passes a move on as if in time, for as long again. That matters only if in that time the next approves a rival and loses its disk.

**Cost.** A drained arbiter that has rebooted since a holder died no longer helps to replace that one.

**Tests.** `TestArbiterThatMayHaveForgottenAMoveHelpsNoRival`, `TestMoveThatIsPassedOnLateSparesNoLeaversWord`.
