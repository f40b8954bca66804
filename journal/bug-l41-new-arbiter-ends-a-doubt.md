# L41: a new arbiter answers for moves that it never saw

> **Current.** Open. A fix is left to try.

**How it shows.** As [L27](bug-l27-a-forgotten-move.md), with an empty disk: B has forgotten a move, and serves with the rogue and the leaver. The firms drain the arbiter, which is out of their reach, and that side hears of it.
Within a second it confirms writes on a branch that lacks confirmed ones.

**Cause.** B asks only the present arbiter. The one that approved the move is a former one, and its successor knows nothing of that.

**Left to try.** A new arbiter approves nothing until the old one hands over, or for `grace`. It should answer by the same rule, asking the old one in turn. But an arbiter is mostly replaced because it is dead,
so for a day after that any lost disk in its shards would stop their confirmations. That has not been built.

**Meanwhile.** While `status` says that a shard waits for its arbiter, and that server may be running behind a partition, mend the network first.

**Test.** `TestNewArbiterVouchesForNoRosterThatTheOldOneHasEnded`, which is expected to fail.
