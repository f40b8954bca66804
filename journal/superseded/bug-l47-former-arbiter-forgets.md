# L47: a former arbiter passed on a rival of a move that it had forgotten

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** In writing down [the argument](doubts.md). The arbiter approves a move, loses its disk, comes back on the far side of [L27](bug-l27-a-forgotten-move.md)'s fork, and is drained there. It passed the rival to the next arbiter, which approved it.

**Cause.** Only an arbiter that approves asked the leaver first. And what it had passed on was kept only in memory.

**Fix.** It needs the leaver's word to pass a move on too, and stores the move first. The next needs that word as well, [since L70](bug-l70-two-arbiters-count-grace-apart.md).

**Cost.** A drained arbiter that has rebooted since a holder died no longer helps to replace that one.

**Tests.** `TestArbiterThatMayHaveForgottenAMoveHelpsNoRival`, `TestMoveThatIsPassedOnLateSparesNoLeaversWord`.
