# W182: an import with `--overwrite` that a restore has stopped replaces a user's later write when it is run again

> **Current.** Open. It is what remains of [W153](bug-w153-restore-during-an-overwrite.md). No fix has been tried.

**How it shows.** Found by a tester of that fix, on real processes. The new union is restored during an import with `--overwrite`, and a user then has a write confirmed. The import stops, and says "run the same command again, and it goes on from there".
That run replaces the user's write, reports nothing, and has exit status 0. That was so in three of three runs, and not if a failing gateway had stopped the import.
[The guide](../docs/use/export.md#importing) says that a waiver voids the import's note, but also that a key written since the import first began is left alone.

**Cause.** `findPlace` ([import.go](../internal/transfer/import.go)) drops a bookmark from before a waiver or a restore, and with it the note of when the import began. That note is in revisions, which may have been given out again.

**Test.** `TestOverwriteThatARestoreStoppedLeavesLaterWritesAlone`, which is expected to fail.

**What to do.** After a waiver or a restore, run it without `--overwrite` first, and look at the keys that it reports.
