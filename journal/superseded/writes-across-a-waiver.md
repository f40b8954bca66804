# A write from before a waiver must not be overtaken

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client numbers no write from after a waiver until its earlier ones have ended.

**How it showed.** On a crowded machine `TestLongRestore` often had one write end as unknown, just after the restore: "the shard has closed this client's session".

**Cause.** A client that had not heard of the restore numbered a write too low. That is normally refused by a receipt which says that it was never applied, and is then sent anew.
But the client heard of the restore meanwhile, and its next write said that it was done with all lower numbers. If that arrived first, the shard could no longer tell.

**Fix.** `Session.number` (`internal/session/calls.go`) holds the later writes back until the earlier ones have their answers, or are given up.

**Test.** `TestWriteNumberedBeforeARestoreIsNotOvertaken`.

**Cost.** After a waiver, a client's new writes to that shard wait for those that were under way: as a rule one round trip, and at most their time limit.
