# W48: a fork brought back the bookmark of an earlier import

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: An import that replaces a bookmark has that confirmed before it writes a record.

**How it showed.** In an attack on [W18](bug-w18-bookmark-outlives-a-fork.md). Two exports were imported, and then the first again with `--overwrite`. A fork undid that import's first bookmark, but not its record, and it failed.
An import of the second export then said "imported already", while the key had the first one's value.

**Cause.** Records were confirmed before the bookmark moved, but the bookmark was not confirmed before records changed.

**Fix** ([import.go](../../internal/transfer/import.go)). If there was a bookmark, the import waits for confirmation after it has replaced that.

**Test.** `TestImportWritesNothingUnderABookmarkThatAForkUndoes`, with a real fork.

**Cost.** Two or three seconds for each import but the first of a series.

**Attacked since.** No bookmark could keep an import from writing a record twice: [W54](bug-w54-import-writes-a-record-twice.md).
