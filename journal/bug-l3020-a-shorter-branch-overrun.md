# L3020: a restore from a longer, older branch overran a surviving member

> **Current.** Fixed for a full member on its own disk. Open for other disks.

**Found by** an independent, model-run test of the fixes to restores, at 007fadff. It is a rest of [L2960](bug-l2960-a-stand-in-overrun.md).

**How it showed.** A shard was restored from a short backup and took 40 writes. Its members died, and the firms published a restore from a longer backup of the first era. One member returned during the wait. The era began all the same, and all 40 keys were gone. That member's copy, the last with them, was then replaced.

**Causes.** `mayGiveMore` compared the indexes of two branches. And `wasKept` looked at the receipts from the last entry that the records had run. A trace showed records at entry 100 and their last receipt at 98, so it saw none, and took the copy for kept.

**Fix.** A full member on its own disk is awaited unless its ledger ends at the base itself. `wasKept` begins no later than the receipt whose records the copy holds.

**Cost.** A full member whose ledger ends before the base on the same branch holds a restore up too. The firms then name it as the survivor, or evict it.

**Still open.** A backup, former member or stand-in of the shorter branch is still compared by index, and holds nothing up. A `recover` does not say of which era its base is. Waiting for every disk that differs would let any older backup stall a rightly advised restore, so that was not built. Left to try: the first server reports the era of its base.

**Tests.** `TestNoEraBeginsBesideAMemberOfAShorterBranch` and `TestAnOverrunMemberOfAShorterBranchIsFrozen`. On real processes the restore now waits. `TestNoEraBeginsBesideABackupOfAShorterBranch` is expected to fail.
