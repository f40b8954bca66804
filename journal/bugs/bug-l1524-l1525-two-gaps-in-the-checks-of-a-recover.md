# L1524 and L1525: two more ways to sign away writes that sound disks held

> **Current.** Both are fixed. They were shown in the simulator, with no rogue.

**L1524.** A leader is cut off, appends entries, and crashes. The next epoch leaves those out, and a stand-in takes writes at the same indexes. Then the other two members lose their disks.
The old leader returns, and cannot reach the stand-in. Its abandoned tail counted as a base, since only a disk with records shows its receipt, and so nothing showed that a later epoch had served.
Nor did [the advice wait](bug-l1002-l1004-advice-that-loses-writes.md), because the stand-in's ledger was no longer than that tail. The new era lacked acknowledged writes.

The advice now also waits for each server that has a later receipt than the best disk. Once the best disk has seen that receipt, it sets its tail aside.
[The model](../../model/salvage.go) led to this, when it was first given gleaning and salvage. Random outages had missed it in 1,800 seeds.
Test: `TestAnAbandonedTailHidesNoStandInsWrites`.

**L1525.** [The commands](bug-l643-slips-in-a-recovery.md) refused a named base if the shard served, or if it was not that of the best disk. But disks are ranked only in a disaster.
So a mistyped or overtaken `recover` passed while its shard was merely between epochs, cut in two, or filling, and emptied it.
They now refuse it unless each member has shown its disk, is named with `--gone`, or is both silent and evicted. Test: `TestNoShardIsEmptiedWhileItOnlyPauses`.
