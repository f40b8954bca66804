# W55: an import could repeat a write that left no trace

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but no longer in this way: the intents of [W137](bug-w137-imports-through-two-clients.md) have replaced the rule below. Its tests remain.

**How it showed.** An import of changes deletes a key, and is interrupted before it stores that key's history. A user puts back the very value that the key had. Then a waiver voids the bookmark, or somebody deletes it, and the series is imported again.
If an earlier export had that value in two versions, the key is deleted a second time, and nothing says so. A put can be repeated in the same way.

**Cause.** The key's history is then the same as if imports had written both versions, with a user's delete between them. After that this delete would be due.

**Fix** (`internal/transfer/once.go`, `leftSince`). Counting how often the key has had the value mended it only if the value was there once. But a history is stored after its record, with a voucher:
the receipt of a write to the key itself, which has the shard's revision. So no history accounts for a version that is newer than that. If one of those left the key as the record would, the key is left alone and reported.
An import that writes a key again, after a restore, renews the voucher. A note before each write would say no more, and cost a write and a wait.

**Tests.** `TestDeleteIsNotRepeatedAfterItsKeyIsPutBack` has both cases. `TestImportsOfKeysThatComeAndGo` has a series whose values recur, and which must be written whole, also after a restore.

**Cost.** A history is stored again whenever its key is written, even if it gains no version.

**Limit.** If the history is deleted or lost too, or gains versions from another series in between, the voucher is newer than the interrupted write. Only the counting is then left.

**Attacked since.** `TestNoImportWritesARecordTwice` passed sixty seeds in which exports and users had only two values between them.
