# W55: an import can repeat a write that left no trace

> **Current.** Open. It is what [W54](bug-w54-import-writes-a-record-twice.md) has left.

**How it shows.** An import of changes deletes a key, and is interrupted before it stores that key's history. A user puts back the very value that the key had. Then a waiver voids the bookmark, or somebody deletes it, and the series is imported again.
If an earlier export had that value in two versions, the key is deleted a second time, and nothing says so. A put can be repeated in the same way.

**Cause.** The key's history is then the same as if imports had written both versions, with a user's delete between them. After that this delete would be due.

**What was tried.** The import counts how often the key has had the value, and compares that with its imported history. That mends it if the value was there once (`TestDeleteIsNotRepeatedAfterItsKeyIsPutBack`).
But that history does not say which of its versions were written here. A note before each write would, for a fourth write a key and a second wait for confirmation in each batch. That was not built.

**Test.** `TestDeleteIsNotRepeatedThoughTheExportHadItsValueTwice`, which is expected to fail.
