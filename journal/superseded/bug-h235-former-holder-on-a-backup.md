# H235: a former holder on a backup held up confirmations once it was seated

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It came with the fix of [L128](bug-l128-displaced-process-in-a-later-roster.md).

**How it showed.** A tester of that fix found it, on real processes of four firms and with no rogue. A server that had once stood in for a holder was started on a backup. Later it took a dead holder's seat.
The shard confirmed nothing, and `status` asked for the dead one. That would have lasted for `grace`. It passed on an empty disk, and before that fix.

**Cause.** A backup marks every log as old, even one with no seat and no records. Nothing ever gave that log up, so the mark stayed. The server then took its seat as one that had lost data,
and had to announce itself to the new arbiter, which with four firms is the leaver.

**Fix** (`dropIdleBackupMark` (`internal/server/backup.go`)). Such a log loses its mark. The server is then like one whose backup never had the shard, or had a kept copy that it has since given up.

**Test.** `TestFormerHolderOnABackupReplacesADeadHolderAndConfirms`.

**Cost.** None.

**Attacked** by another tester, on real processes. Its own case held, and so did an empty disk, and a backup with records that was started 8 s before the holder died.
When the holder died just as that backup was started, the shard moved no seat for the two minutes that it was watched. That server was then the arbiter, so this is the wait of [H66](bug-h66-silent-arbiter-after-a-lost-disk.md).
