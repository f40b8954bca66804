# L2410: after `adopt` gave disks to new keys, a succession lost writes

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to recovery.

**How it showed.** Three members crashed and lost their keys. Their disks were adopted to new keys, and a successor was founded before the shard served again. 152 of 642 writes were lost.

**Cause.** L2024's fix marked such a disk as old and changed its owner. Either hid its tail.

**Fix.** It is no longer marked: a new key has no seat in any epoch of the old one, so it can close none anyway. The disk lists its earlier owners, and shows the tails that they signed.

**Test.** `TestADiskShowsItsTailUnderANewKey`.
