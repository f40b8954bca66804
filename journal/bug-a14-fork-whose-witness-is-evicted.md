# A14: a fork goes unproven if the only witness of one branch is evicted

> **Current.** Open. The threat model had it as a limit, and seed 18536 of the simulator met it at 9a27693.

**How it showed.** A rogue forked across a partition, and had one honest replica's seat moved. The firms evicted the other before the partition healed. Unconfirmed writes of the leaver's branch were undone, and there was no proof.

**The cause.** The successor had started from a checkpoint beyond all that the leaver had verified, so the two had no position in common. Only the evicted server had the hashes in between, and nobody asks it anything.

**What could be done.** An evicted server that still runs could go on comparing, since a proof needs no trust in who brings it. Its firm may have switched it off, though. So the successor would have to take over its verified log, as far as the leaver has not compared that. Neither has been tried.

**Test.** `TestForkIsProvenAlthoughItsOnlyWitnessIsEvicted` is expected to fail. It passes without the eviction.
