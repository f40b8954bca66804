# H66: after a lost disk, a silent arbiter stops confirmations and moves

> **Current.** Open. The fix of [L27](bug-l27-a-forgotten-move.md) caused it, and was kept, since that bug lost confirmed writes.

**How it showed.** Four of 3,300 seeds of the simulator, at a1f544f. In seed 21778 a replica lost its disk, and the shard's arbiter was a rogue that had fallen silent. The shard served, and confirmed nothing.
In seeds 21668, 2000218 and 2000428 a waiver came after the loss, and the server that had lost its disk was then to leave. It did not approve its move, so the shard stayed on two copies.

**The cause.** A server that has lost its disk asks the arbiter whether it has forgotten a move, and waits for the answer for up to `grace`. A later waiver ends that wait for a replica, but not for a leaver's approval.

**What was tried.** With the leaver's wait taken out, those three seeds pass, but L27 is back for a leaver. To end it at a later waiver would be narrower. That was not done, because a waiver
that ends a replica's wait is itself unsafe (L42). The two need one rule.

**What to do.** `status` names the arbiter. Start it, or sign a waiver once all servers can reach each other.

**Test.** `TestSilentArbiterHoldsUpNoConfirmationAfterALostDisk`, which is expected to fail. The simulator does not excuse this, so a search of many seeds reports it.
