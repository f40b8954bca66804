# W182: an import with `--overwrite` that a restore has stopped replaces a user's later write when it is run again

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what remains of [W153](bug-w153-restore-during-an-overwrite.md). A fix was tried, and failed.

**How it shows.** Found by a tester of that fix, on real processes. The new union is restored during an import with `--overwrite`, and a user then has a write confirmed. The import stopped, and said "run the same command again, and it goes on from there".
That run replaces the user's write, reports nothing, and has exit status 0. That was so in three of three runs, and not if a failing gateway had stopped the import.
[The guide](../../docs/use/export.md#importing) says that a waiver voids the import's note, but also that a key written since the import first began is left alone.

**Cause.** `findPlace` ([import.go](../../internal/transfer/import.go)) drops a bookmark from before a waiver or a restore, and with it the note of when the import began. That note is in revisions, which may have been given out again.

**The attempt.** We had the next run overwrite nothing if the bookmark showed that a restore had cut such an import short. The test still failed, and so did the finder's run: the restore takes the bookmark too.
The union is then just as if the import had never begun, so only its operator knows. The attempt was dropped. The error and the guide now say to run it without `--overwrite`.

**Test.** `TestOverwriteThatARestoreStoppedLeavesLaterWritesAlone`, which is expected to fail.

**What to do.** After a waiver or a restore, run it without `--overwrite` first, and look at the keys that it reports.
