# L41: a new arbiter answered for moves that it never saw

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** As [L27](bug-l27-a-forgotten-move.md), with an empty disk: B has forgotten a move, and serves with the rogue and the leaver. The firms drain the arbiter, which is out of their reach, and that side hears of it.
Within a second it confirmed writes on a branch that lacks confirmed ones.

**Cause.** B asked only the present arbiter. The one that approved the move was a former one. And an arbiter that knew itself replaced still answered a holder that did not.

**Fix.** A doubt also waits until each former arbiter [has handed over](doubts.md), and an answer counts only between two servers that know the same amendments.

**Cost.** For `grace` after a dead arbiter is evicted, a reboot or a lost disk in its shards stops their confirmations.

**Tests.** `TestNewArbiterVouchesForNoRosterThatTheOldOneHasEnded`, `TestArbiterThatIsReplacedEndsNoDoubtOfAReplicaThatHasNotHeardSo`, `TestFormerArbiterIsNotNeededOnceItHasHandedOver`.
