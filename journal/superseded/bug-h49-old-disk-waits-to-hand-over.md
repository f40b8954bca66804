# H49: an old disk waits to hand over a version that nobody can take

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. Nothing was lost, and `status` named the waiver.

**How it showed.** With no rogue; the simulator found it. Disks are lost in turn, before the older versions have been fetched, so that all three replicas have the same gap in the shard's history.
Later one starts on an old disk. It is never refilled, so the shard confirms nothing. If a move that needs that replica was committed, the shard does not serve either.

**Cause.** A replica keeps an old disk while a peer lacks a version that is on it (`toldHolding` (`internal/server/keeping.go`)). The newest version of the gap is on it, since a snapshot brings each record's newest.
But a peer takes a version only together with the one that it replaced (`FillGap` (`internal/storage/versions.go`)), and that is gone. So the one offers it for ever, and the others refuse it.

**The fix.** A version counts as one to hand over only if the one that it replaced is there too, or the peer has that (`Supplies` (`internal/storage/volumes.go`)).
The replica is so readier to be refilled. That costs no version, since [a refill deletes none](bug-l37-history-freed-with-the-old-copy.md) any more.

**Test.** `TestOldDiskIsRefilledAlthoughAllHaveLostTheOlderVersions`.

**The cost.** One more read for each answer of a holder that is missing versions.
