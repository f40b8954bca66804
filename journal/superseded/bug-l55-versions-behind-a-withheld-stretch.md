# L55: no holder could take the versions behind a withheld stretch

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It is what the fix of [L37](bug-l37-history-freed-with-the-old-copy.md) had left.

**How it showed.** One honest replica was new, and the other had gone back to an old disk. So only the rogue had a stretch of the shard's versions, and it withheld that. The old disk kept the earlier ones as a spare.
But no other server could take them, so they were lost with that disk.

**The cause.** A replica checked versions only by the shard's chain, from the newest back, and could not pass a hole.

**The fix.** A replica whose fetching is stuck searches (`internal/server/salvaging.go`) every server that has held the shard, itself included, for what that has behind the hole.
At the first version that its own records name, it splits the gap (`internal/storage/salvage.go`), and fetches the older part like any other. So it can also pass that part on, and a leaver can free its spare.
A gap from an earlier snapshot may be of a lost branch, and is filled only from a version that the present records name.

**Tests.** `TestHoldersTakeTheVersionsBehindAWithheldStretch`, and those in `internal/storage/salvage_test.go`.

**The cost.** One byte in `VersionsAsk`, and two more fields in the row of gaps. A replica with a gap that it cannot fill asks each past holder again, at last every ten minutes. That includes a refilled one whose older versions have expired.
A version that was replaced within the withheld stretch is not known to be replaced, and so does not expire.

**Where it stops.** The last versions before the stretch are taken only if a record names one of them, or a later one, within four steps of its key's chain. If all their keys were written twice within the stretch,
no hash leads to them, and no client could verify them either. The stretch itself is lost unless the rogue gives it up.

**Attacked since,** in vain, by 150 random histories of reboots, waivers, moves and old copies, beside a withheld stretch or a leaver with the only versions.
