# L173: a server obeyed a restore that the firms had abandoned

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, except on a disk that is prepared for a restore. That is open, as [L197](bug-l197-prepared-disk-obeys-an-abandoned-restore.md).

**How it showed.** As [L172](bug-l172-client-spreads-an-abandoned-restore.md), and found with it by a developer, on real processes, but a server was started on the file. It spread the restore, which names the seats of its day and awaits no later holder.
With all three seats moved since, a confirmed write was lost. With two moved, the one holder that had stayed brought it along.

**Cause.** To start a server on that file is how a restore is carried out, so every server obeyed it, on any disk. The signatures never lapse.

**Fix** (`chooseCharter` (`internal/server/prepared.go`)). A server takes an unpublished restore from its file only if its disk is

- a backup whose logs have been neither accepted nor given up,
- described by `backup --keep-disk` since the server last started, or
- one that has gone by this very restore before. The file may keep its mark for good.

Any other server leaves it out, says so, and learns it from those. It still refuses to start if the restore counts on a copy that its disk lacks. The steps of a restore are as they were.

**Cost.** A disk has a new kind of row, and `--keep-disk` leaves an empty file, `described-for-restore`, in the data directory. In a restore, empty and undescribed servers run under the old charter until they reach a prepared one.
If no server starts on a backup, and every described one has been restarted on another file in between, nobody takes the restore. Describe one disk again and restart its server.

**Tests.** `TestServerThatStartsOnAnAbandonedRestoreLosesNoConfirmedWrite`, `TestDiskDecidesWhichUnpublishedRestoreIsTaken` and `TestServerTakesARestoreOnlyOnADiskThatWasJustDescribed`.
On real processes the first case read the old value before the fix, and the confirmed one after.

**Attacked** by another tester, on real processes. Its own case held. No server took an abandoned restore after it had started on a backup and been refilled, or after a true restore.
Three whose copies the abandoned one counted on refused to start on that file, and said what to do. A true restore held although servers on empty or undescribed disks started 35 s before the others, with an `absence` of 15 s.
