# W17: a forged bookmark let an export be skipped

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A bookmark counts only from a client that may now write every key with the export's prefix, or from one of the importer's firm with [the importer's rights](bug-w24-a-colleagues-bookmark.md).

**How it showed.** The import of a full export was interrupted. A firm with no right to its keys said in the bookmark that it was complete. The export that continues it was then imported with
success, under a new bookmark that was believed, and the first one's records were never written.

**Cause.** [A13](bug-a13-imported-history-replaced.md) asked whether the bookmark's writer could have written the keys of the file in hand. But a bookmark speaks for the earlier files too, and a file of changes may have no key at all.

**Fix.** The right is judged by the prefix, and by the charter as it is now ([import.go](../../internal/transfer/import.go)). A client that has it could undo the import anyway.

**Test.** `TestAnotherFirmsBookmarkLetsNoExportBeSkipped`.

**Cost.** A firm that takes over a series of imports from one that has lost its rights starts again from the full export.
