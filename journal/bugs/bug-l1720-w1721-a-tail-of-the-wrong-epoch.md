# L1720 and W1721: a successor took the tail of an epoch that was not the last to serve

> **Current.** Both are fixed. They came from the mend of [L1527](bug-l1526-l1528-what-disks-held-and-did-not-show.md), were found by reading it, and were shown in the simulator.

A leader is cut off, appends entries, and crashes. The next epoch leaves those out, and serves. A third never serves, and one of its members is stranded. Then the council is lost.

**L1720.** Which epoch served last was read only from a new field of the manifests. A backup that an earlier build had made lacks that, so its receipt of the second epoch did not count.
The successor began on the abandoned tail, without acknowledged writes that the backup held. `adopt` compares indexes, and so cannot see that.
The epochs of a manifest's receipts now count too. Test: `TestAnEarlierBuildsBackupOutranksAnAbandonedTail`.

**W1721.** With no manifest from the second epoch, the first one's tail was called whole. So `charter succeed` no longer warned that writes would be lost unless another disk was added.
A tail is now whole only if no epoch lies between its own and the newest. It is still taken otherwise, since those epochs may never have served. Test: `TestASuccessorThatMayLackAnEpochIsNotCalledWhole`.
