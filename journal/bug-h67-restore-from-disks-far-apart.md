# H67: a restore from disks that are far apart stops the shard

> **Current.** Open. The fix of [L34](bug-l34-restore-elects-a-fork.md) caused it. That bug lost confirmed writes without a sign, so it was worse.

**How it showed.** With no rogue, by the documented steps. One disk was newer than the others by more than `history`, and a key had been written twice in between. The shard never served, and its status said `differ`.
Another waiver did not help. Six mixes of new, old and empty disks were tried. All stopped, and all had served before L34's fix.
The case of [H17b](bug-h17b-waits-for-what-nobody-has.md) is back too, where the newest copy lacks versions that it had yet to fetch.

**The cause.** An old copy gives way only once it has followed the leader's strides or versions back to its own. Strides are dropped as soon as the peers have passed them, and a replaced version expires. One gap ends the walk.

**What to do.** If you trust the newest disk, start the older copy's server on an empty directory, or replace that server by a waiver. Both kept the newest write. [Do not replace the leader](bug-l43-remedy-replaces-the-newest-disk.md).

**How it might be mended.** With what is stored today, such a leader cannot be told from a rogue with a fork. So either more is stored, or the firms decide.
A replica could keep its strides back to its peers' last backups, at 32 bytes an entry, and hand them on in a refill. Or a restore could name, for each shard, a disk to which the others give way. Neither has been tried.

**Tests.** `TestRestoreFromDisksFurtherApartThanHistoryServes` and `TestOldCopyGivesWayAlthoughNobodyHasTheVersionsBetween`, which are expected to fail. Both pass on the code from before L34's fix.
