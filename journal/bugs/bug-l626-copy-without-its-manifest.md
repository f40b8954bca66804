# L626: a backup without its manifest was not checked

> **Current.**

**How it showed.** With `backup.json` removed, as by a transfer that was cut short, a server started on the copy and checked none of its files.

**Cause.** Only the manifest told a copy from a server's own disk.

**Fix.** A copy also has the empty file `0-backup`, and either makes it one (`internal/backup/files.go`).

**Test.** `TestADamagedCopyIsRefused`.

A copy that had lost both [passed for an old disk](bug-backup-without-its-markers.md).
