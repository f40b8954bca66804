# L48: a machine resumed from a snapshot, cut off with a rogue, gives stale reads

> **Current.** Open. No mend has been tried yet.

**Found by** the project's own scenarios and simulator.

**How it shows.** It takes those two, the third member and a client in one partition.

**Cause.** Three members need nobody else to serve. The lease that is proposed for W33 may bound it.

**Test.** `TestAResumedMachineGivesNoStaleRead`, which is marked as expected to fail.
