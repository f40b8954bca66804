# L2410: after `adopt` gives disks to new keys, a succession loses writes

> **Current.**

**Found by** an independent, model-run test of the fixes to recovery. L2024's fix caused it.

**How it shows.** Three members crash and lose their keys. Their disks are adopted to new keys, and a successor is founded before the shard serves again. The commands warn, and 152 of 642 writes are lost. A `recover` in place of the succession loses none.

**Cause.** `Offline.Adopt` calls `MarkOld` and changes the owner, so `member.Survey` shows no tail.

**Open,** with no test and no fix tried. `Adopt` could keep `rowVouched` first, and `Remains` show it until the disk has a later epoch. L2024's fix stays, since without it a lost key makes the whole copy useless.
