# L23: any waiver let a rogue undo confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed for a branch that no honest replica has acknowledged.

**How it showed.** With one rogue, and no lost disk. While it led, the rogue logged a long tail on a side branch, which it showed only to an outside witness. On the true branch a write was confirmed.
It then stayed away until the firms signed a waiver, and started from the side branch. That log was the longest of its term, and was elected. Both honest replicas gave way, and the write was gone, with no proof.

**The cause.** A waiver lets each server start from any disk, and voided all [anchors](descent.md). That left floors, which have no hash.

**The fix.** Under a waiver a join grant still names its issuer's commit. It binds nobody, but the newcomer cuts off an uncommitted tail that has gone past it another way (`replica/descent.go`).
That is part of the reference, so a rogue must do it too, and alone it can commit nothing on a side branch. A tail from under a later waiver than that commit stays.

**What is left.** A rogue may have committed a side branch with an honest replica. Its fork is then proven as soon as the two honest replicas compare, and it is heard no more.
If that replica loses its disk first, a waiver still let that branch be elected: [L26](bug-l26-branch-of-a-lost-disk.md).

**Test.** `TestRoguesUncommittedTailWinsNoElectionUnderAWaiver`.

**The cost.** The rules changed, and no format. After a fork, a waiver may now go on from the branch that has committed more, where it took the one with the longer tail.
