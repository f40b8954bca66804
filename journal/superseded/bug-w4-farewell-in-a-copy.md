# W4: a copy from a planned stop served stale reads

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A server went back to a copy of its disk that was taken while it was stopped. It joined on one grant, from a rogue or from a server that a waiver had replaced, and the two served stale reads with no proof.

**The cause.** A [farewell](farewell.md) says that a disk lacks nothing. It is on the disk, so every copy says so for ever.

**The fix.** As it stops, a server writes its incarnation to a file in memory, which its next start reads and deletes (`internal/server/token.go`). If that is not the incarnation that said farewell,
the replica opens two streams. Only the first could have used the farewell, so the rules are as they were. The file is in `--run-dir`: the unit's `RuntimeDirectory`, or else a directory of the user's own in `/dev/shm`.
A system with neither uses its temporary directory, which an image of the whole machine may include.

A token that goes back with the disk still counts: in a snapshot of the machine's memory, or on a machine from which the server was moved. `TestOldFarewellToARogueLosesNoConfirmedWrite` holds that case to its bound.

**Tests.** `TestBugCopyFromAPlannedStopServesStaleReads`, `TestFarewellWithNoTokenNeedsBothGrantsAndKeepsItsLog`, `TestTokenIsGoodForOneStart`.

**The cost.** After a reboot, or in a new container with no lasting `--run-dir`, a server needs both grants, as after a crash. No format changes.
