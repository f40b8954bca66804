# L3020: a restore from a longer, older branch overran a surviving member

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, at 007fadff. It is a rest of [L2960](bug-l2960-a-stand-in-overrun.md).

**How it showed.** A shard was restored from a short backup and took 40 writes. Its members died, and the firms published a restore from a longer backup of the first era. One member returned during the wait. The era began all the same, and all 40 keys were gone. That member's copy, the last with them, was then replaced.

**Causes.** `mayGiveMore` compared the indexes of two branches. And `wasKept` looked at the receipts from the last entry that the records had run. A trace showed records at entry 100 and their last receipt at 98, so it saw none, and took the copy for kept.

**Fix.** Servers and commands now go by [one rule](../one-rule-for-disks.md), which ranks receipts by era first. `wasKept` begins no later than the receipt whose records the copy holds.
A first mend awaited only a full member on its own disk, and left a backup of the shorter branch to be overrun.

**Tests.** `TestNoEraBeginsBesideAMemberOfAShorterBranch`, `TestNoEraBeginsBesideABackupOfAShorterBranch` and `TestAnOverrunMemberOfAShorterBranchIsFrozen`. On real processes the restore now waits.
