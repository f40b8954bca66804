# L34: at a restore a rogue's fork undid writes that the copies had

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A way round the fix of [L18](bug-l18-waiver-elects-a-fork.md).

**How it showed.** A write was confirmed, and both honest servers were then copied. At the restore the rogue started from a side branch with a longer log, and was elected. Both honest replicas gave way, and the write was gone, with no proof.

**The cause.** A restore excused giving way to any log. That was for an old copy whose leader cannot show that it continues it. But a restore is to keep all that was confirmed before its time, [even if one firm lies](bug-l8-one-firms-manifest.md).

**The fix.** A restore excuses no more than any other waiver (`internal/server/yielding.go`). An old copy still gives way once it has followed the leader's versions back to its own newest.

**Test.** `TestRestoreLetsNoForkUndoAWriteThatACopyHas`, also with strides that are withheld or forged.

**The cost.** If the newest copy was taken while it was still fetching versions, an older one cannot follow them back. It looks just like a rogue that hides them. The shard may then wait with the status `differ`,
until the older copy is emptied or a waiver replaces it. Since [H17b](bug-h17b-waits-for-what-nobody-has.md) it had gone on by itself.
So it does if versions have expired in between. That was [H67](bug-h67-restore-from-disks-far-apart.md), and the remedy in `status` made it [worse](bug-l43-remedy-replaces-the-newest-disk.md). Both are fixed.
