# A power cut spoilt a finished backup, or a server that had started on one

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its scripts are `power-cut-spoils-a-finished-backup` and `copied-backup-is-never-synced`.

**How it showed.** `backup` or `archive rebuild` exited with 0, the power failed within half a minute, and the copy was then refused as damaged. Or a backup was copied into place with `cp`, the server signed writes on it, and after a power cut it could not open. With all three members so, 20 acknowledged puts were gone.

**Cause.** Both hashed the files from the page cache, and took that for their being on the disk. A disk syncs `log-length` only once a second, and `cp` syncs nothing.

**Fix.** `durable.SyncTree` syncs a folder that other code has written. Every copy passes through it before it gets its name, and again before its first use.

The first mend failed on a folder that it might not read, so a server that is not root would not start on a volume with `lost+found`. A second tester found that (`TestAFolderThatMayNotBeReadFailsNoSyncOfATree`).

**Cost.** One sync for each file of a copy, twice.

**Not covered.** A stopped server's own directory that an operator copies by hand is no backup, and is not synced. To sync every file at each start would slow every restart.

**Tests.** `TestAPowerCutUndoesNothing`, `TestACopyIsSyncedWhenItIsMadeAndBeforeItsFirstUse`. The two scripts cut the power of a loop device.
