# W55: an import can repeat a delete that left no trace

> **Current.** Open. It is what [W54](bug-w54-import-writes-a-record-twice.md) has left.

**How it shows.** An import of changes deletes a key, and is interrupted before it stores that key's history. A user puts back the very value that the key had. Then a waiver voids the bookmark, or somebody deletes it, and the series is imported again. The key is deleted a second time, and nothing says so.

**Cause.** The key's history is then the same as if a user had deleted it and an import had put it back, after which this delete would be due.

**What was tried.** Counting the key's deletes, as is done for its puts, leaves alone for ever a key that a user once deleted. A note before each write would settle it, for a fourth write a key and a second wait for confirmation in each batch. That was not built.

**Test.** `TestDeleteIsNotRepeatedAfterItsKeyIsPutBack`, which is expected to fail.
