# L14: a healthy replica gave up a confirmed write for a refilled one

> **Current.**

**How it showed.** One honest replica lost its disk, and a rogue refilled it with a log of a later term that lacked a confirmed write. The healthy replica then gave way to that, or had its seat moved by the two.

**The cause.** A floor is a term and an index, so any log of a later term satisfied it.

**The fix.** A join grant names its issuer's commit by hash. The newcomer takes no log that misses it, and signs no move until it has committed it: rule 3 of [descent.md](descent.md).

**Tests.** `TestBugHealthyReplicaGivesUpAConfirmedWriteForARefilledOne`, `TestBugRefilledReplicaUnseatsTheOneThatHasAConfirmedWrite`.

**The cost.** A grant is about 40 bytes longer, and a checkpoint about 110.
