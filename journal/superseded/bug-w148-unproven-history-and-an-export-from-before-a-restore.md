# W148: an export from before a restore replaces a history that has no proof

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. Only `--overwrite` lets an export drop versions from a history whose newest has no proof.

**How it shows.** Shown by a tester of that fix, on real processes. The old union is restored, and a key is written 640 times just as it is exported, so that export has no proof for it. It is imported with `--overwrite`.
An export of another prefix, from before the restore, is imported next. The key is left alone and reported, but its imported history loses the true version, and lists three that were undone.
That was so in both of two runs, and not if the key was quiet during its export. The guide (`docs/use/export.md`) says that only `--overwrite` lets that happen.

**Cause.** `Predates` (`export/undone.go`) learns of a restore only from a proof in the history.

**Fix** ([import.go](../../internal/transfer/import.go), `notUndone`). If an export contradicts such a history, nothing shows which is the later. The history stays, gains only the versions that it leads back to, and its record is reported as left alone.
Going by the key's intents was weighed, but another firm may write those, and they can be lost.

**Test.** `TestUnprovenHistoryOutlivesAnExportFromBeforeARestore` fails without the fix. It now also demands the report.

**Cost.** An export from after a restore needs `--overwrite` to correct such a history, as the guide asks anyway.

**Limit.** An export from before a restore that only continues an unproven history contradicts nothing, and adds its versions as it would have before the restore. None is lost.
