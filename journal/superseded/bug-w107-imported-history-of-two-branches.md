# W107: an imported history mixed two branches

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A history follows the branch of the export that was imported last, unless [that is the undone one](bug-w145-export-from-before-a-restore.md).

**How it showed.** Found by a tester of the operator's tools, on real processes. A write was exported and imported, and a restore of the old union then undid it. After a new full export was imported with `--overwrite`,
the key's imported history showed the undone write as its last, and the verifier called it invalid.

**Cause.** Versions were merged by their revisions alone, and a restored shard gives those out again.

**Fix** (`export/undone.go`). Each version says that its key had none between it and the one that it names. An import drops the held versions that contradict the export's in that way, those that follow them, and those that only they had proven.

A key that nobody has written since the restore shows no contradiction: the export might just be an older one. So versions above the export's newest are dropped if the export was read after them.
That is so if its shard knew of a later waiver than their proof did, or of the same one and had passed their revision.

**Tests.** `TestImportedHistoryFollowsOneBranch`, `TestAnExportUndoesOnlyWhatCameBeforeIt`, and two cases of `TestImportsOfKeysThatComeAndGo`.

**Cost.** The undone versions are then only in the earlier export's file. A key that the new export lacks is not touched, as ever, so it keeps its value and its history.

**Attacked** by another, on real processes. The old union was restored, some keys were written again and some not, and a full export was imported. Each of 200 histories verified, and had exactly the old union's revisions.
