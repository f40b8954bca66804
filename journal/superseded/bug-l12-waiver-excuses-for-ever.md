# L12: after any waiver, each restart let a fork undo confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Long after a waiver or a restore, an honest replica restarted. Until it had caught up it installed any snapshot, and the rogue chose how long that took.

**The cause.** A waiver counted as an excuse until the replica had caught up, which was kept in memory.

**The fix.** A waiver is spent once the replica has committed the order that enacts it. And no excuse lets a snapshot be installed over a commit any more: [descent.md](descent.md).

**Tests.** `TestBugRestartLongAfterAWaiverLetsAForkUndoAConfirmedWrite`, `TestBugOldWaiverLetsASnapshotUndoAConfirmedWrite`.

**The cost.** None beyond that of [descent.md](descent.md).
