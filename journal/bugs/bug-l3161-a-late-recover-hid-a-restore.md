# L3161: an unused `recover` let a late disk drop the last trace of a write

> **Current.** Fixed.

**Found by** reading, and shown in the simulator.

**How it showed.** A restore gave a write up. A second `recover` of that epoch was published too late, and a third era began. The disk with that write then returned, and was not frozen.

**Cause.** `lackedBy` took the late `recover` for the one that had ended the epoch, and so skipped the restore.

**Fix.** Only the present era's `recover` is known to have been used. A copy that has missed two eras may now freeze for a restore that was not.

**Test.** `TestALateRecoverHidesNoRestoreFromADiskThatReturns`.
