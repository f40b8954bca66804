# `revert` deleted records that the reader of an export could not see

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `revert-deletes-hidden-keys`.

**How it showed.** One firm exported a prefix as JSON lines, and the rules hid a part of it. Another firm reverted to that file. All three hidden records were deleted, with status 0.

**Cause.** Lines do not name their reader. The command guessed that a record newer than the file's newest was made after the export.

**Fix.** The reader [may have been](../../internal/transfer/readers.go) any client, under any version of the charter, that could read every key in the file. A key is deleted only if all of those could read it. An export from archives hides nothing, and says so by the beginning of its ID.

**Cost.** A bad key under a narrower rule is left alone and named, if the file has no other key under that rule.

**What else was tried.** To name the reader in the first line would be exact. But older programs refuse a field that they do not know, and the files that exist would have stayed dangerous.

**Test.** `TestRevertDeletesNothingThatTheReaderOfItsLinesCouldNotSee`.
