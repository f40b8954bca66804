# W54: an import that was run again undid what others had written

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: An import looks at a key's own history before each write, and writes a record once. The intents of [W137](bug-w137-imports-through-two-clients.md) have replaced the last row of the table, and `--overwrite` counts for one export.

**How it showed.** In a random test of imports. A user deleted or changed a key that an import had just written. The key came back, or was overwritten, if that import was interrupted and resumed,
if it sent a write again whose answer was lost, or if its series was repeated after a waiver or without its bookmark. Each run reported success.

**Cause.** [W18](bug-w18-bookmark-outlives-a-fork.md), [W32](bug-w32-a-bookmark-for-a-narrower-importer.md), [W48](bug-w48-first-bookmark-undone.md) and [W49](bug-w49-import-repeated-by-a-colleague.md) each mended the bookmark.
But that moves only after a batch, and can be void. And a write's condition cannot tell a deleted key from one that was never written.

**Fix** (`internal/transfer/once.go`). The key's own history decides, at every try. A key that the import may not change is left alone, and reported.

| The import | Changes a key that has been written before |
|---|---|
| Of a full export | Never, even if it has been deleted |
| With `--overwrite`, and those that continue that one | If nobody has written it since this import first began. The bookmark has each shard's revision from then |
| Of any other export that continues one | Likewise, and only if the key has not had this record yet. Its imported history and its own show that |

**Test.** `TestNoImportWritesARecordTwice`, with three gateways of two firms. Sixty seeds have passed, and twelve are kept.

**Cost.** One more read for each key, and three for one that is replaced. An import that replaces keys reads every shard's heads, and has its first bookmark confirmed. A key that a user has set to the export's value, and then to another, is reported and not replaced.

**What it left** was [W55](bug-w55-import-that-left-no-trace.md). An attack on it found [W57](bug-w57-late-import-undoes-a-delete.md) and [H106](bug-h106-lost-write-of-a-recurring-value.md).
