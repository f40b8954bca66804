# L52: old copies had a leaver delete the only versions

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A way round the fix of [L37](bug-l37-history-freed-with-the-old-copy.md).

**How it showed.** With no rogue. Only a server that had left still had a key's older versions. Two holders were started on old copies, under a waiver, and the newest disk joined them a little later.
The leaver had deleted its versions by then, and no server had them.

**The cause.** A leaver frees a spare once two holders are missing nothing. An old copy has no gap, since it does not know of the later log yet. After a move it is told by the mark, but a waiver has none.

**The fix.** A holder says that its answer is tentative until it has committed the order that enacts the waiver, and such an answer frees nothing (`internal/server/keeping.go`). A replica keeps its own spares for as long.

**Test.** `TestOldCopiesUnderAWaiverFreeNoLeaversVersions`.

**The cost.** One byte in `Holding`. Spares stay while a shard waits under a waiver.

**Attacked since** by 150 random histories of reboots, waivers, moves and old copies, beside a withheld stretch or a leaver with the only versions. An old copy that says it is sound holds the move's mark, and so either has the leaver's versions or names a gap. No way round was found.
