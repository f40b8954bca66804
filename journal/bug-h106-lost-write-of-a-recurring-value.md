# H106: an import does not make up for a lost write of a value that its key had before

> **Current.** Open. The import says that it has left the key alone, and exits with 4.

**How it shows.** In an attack on [W54](bug-w54-import-writes-a-record-twice.md). A series puts a key, deletes it, puts it and deletes it. A restore loses the last delete, and not the key's imported history.
The series is imported again, and the key stays. Any value that recurs does the same.

**Cause.** The imported history has that delete, and the key has been deleted once. So it looks as if an import had done that, and a user had put the key back.

**What could be tried.** The history's voucher has the key's revision from just after the lost write, which shows that the key has gone back. It does not show whose write was lost, so a user's could be undone without a word. That was not built.
It would also fail if two writes were lost, since making up for the first renews the voucher. Nor will it do that the key's history equals the older versions:
an import of a put and of a delete, and a user who puts that value back, give the same history as a put, a delete and a put that were all imported.

**Meanwhile.** Import the export that reported the key once more, with `--overwrite`.

**Test.** `TestLostDeleteOfAKeyThatWasDeletedBeforeIsMadeUpFor`, which is expected to fail.
