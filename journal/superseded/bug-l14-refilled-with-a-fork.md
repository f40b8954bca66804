# L14: a healthy replica gave up a confirmed write for a refilled one

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. One honest replica lost its disk, and a rogue refilled it with a log of a later term that lacked a confirmed write. The healthy replica then gave way to that, or had its seat moved by the two.

**The cause.** A floor is a term and an index, so any log of a later term satisfied it.

**The fix.** A join grant names its issuer's commit by hash. The newcomer takes no log that misses it, and signs no move until it has committed it: rule 3 of [descent.md](descent.md).

**Tests.** `TestBugHealthyReplicaGivesUpAConfirmedWriteForARefilledOne`, `TestBugRefilledReplicaUnseatsTheOneThatHasAConfirmedWrite`.

**The cost.** A grant is about 40 bytes longer, and a checkpoint about 110.

## A way round the first fix

A replica ignored an anchor that its log had gone past another way, and left that to an election. But its disk may have gone back, unnoticed, to a rogue's uncommitted tail, in whose place it had committed a confirmed write.
That tail then won, and the healthy replica gave way. A replica that joins now cuts such a tail off, and keeps the anchor. That is safe, as nothing in it can have been confirmed, and the floors cover what it had acknowledged.
`TestDiskThatGoesBackToAForkedTailUndoesNoConfirmedWrite` shows it. It changes the reference, and no format.
