# T9: the simulator blamed the store for what the waiver for a last copy undoes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a false alarm of the simulator, and no bug of the store.

**How it showed.** Found by a developer of the simulator, in a scripted run of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md). Two holders went back to old disks, and a waiver left out the third. That one came back, and 0.3 s later the shard stopped for it.
A write from between the two was never confirmed, and the waiver that `status` names undid it, as L96 says that it does. The oracle called the history not linearizable. No random seed is known to have shown it.

**Cause.** After two failed seats the oracle concedes what is unconfirmed until every server has caught up. One that is left out has caught up as soon as it knows that, which is before the shard has its writes.

**Fix** (`internal/lab/sim/lastcopy.go`, `seatLastCopy`). If two seats had failed, the concession lasts until that waiver.

**Test.** `TestLastCopyMustBringItsConfirmedWritesBack`.

**Cost.** In such a run, the unconfirmed results from between the catching up and that waiver are no longer judged. No confirmed one is conceded by this.
