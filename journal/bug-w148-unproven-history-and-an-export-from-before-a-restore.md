# W148: an export from before a restore replaces a history that has no proof

> **Current.** Open. The key keeps its true value. It is the limit of [W145](bug-w145-export-from-before-a-restore.md)'s fix.

**How it shows.** Shown by a tester of that fix, on real processes. The old union is restored, and a key is written 640 times just as it is exported, so that export has no proof for it. It is imported with `--overwrite`.
An export of another prefix, from before the restore, is imported next. The key is left alone and reported, but its imported history loses the true version, and lists three that were undone.
That was so in both of two runs, and not if the key was quiet during its export. [The guide](../docs/use/export.md#history) says that only `--overwrite` lets that happen.

**Cause.** `Predates` ([undone.go](../export/undone.go)) learns of a restore only from a proof in the history.

**What was weighed.** Nothing has been tried. The key's intent has the later waiver, so the history could go by that too.

**Test.** `TestUnprovenHistoryOutlivesAnExportFromBeforeARestore`, which is expected to fail.

**What to do.** Import no export from before a restore of the old union. If one has been, import the later one again, with `--overwrite`.
