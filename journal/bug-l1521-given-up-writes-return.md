# L1521: restoring a backup from before a lossy `recover` brings given-up writes back

> **Current.** Partly fixed. No fix is possible once the older values have expired, and none was built for before then.

**Found by** the project's own scenarios and simulator.

**Cause.** The copy was ranked by its own newest receipt, even beside one that ends just where the present era began.

**Fix.** A disk that ends at that base now ranks as of the present era, and so comes first. It no longer salvages the given-up tail from other disks, which had hidden its own.
If no such disk is left, `charter disks` and `charter succeed` name the shards in which writes may return.

**What has no fix.** The newer backup has the kept writes only as records among the given-up ones. Its ledger and older states are gone after `retention`.
So either all of them return, or the kept ones are lost with them. To lose nothing was chosen.
`TestANewerBackupMayLackWhatARestoreHasKept` searches every row of such a backup, and finds no trace of a kept value that a given-up write has replaced.

**What could be fixed.** A backup that was taken within `retention` of the earlier base still has a root below it, and the ledger from there. The marked `TestASecondRestoreGoesBackWithinItsBackupsLedger` demands a restore from that.
Taking the copy itself back would undo stored checkpoints, which the store never does, and erase the last trace of acknowledged writes.
So another server would have to fill from the frozen copy at that root. Frozen copies supply no records, and the advice would have to wait for it. That was not built.

**Tests.** `TestASecondRestoreRevivesNothingThatItNeedNot` and `TestASecondRestoreKeepsWhatTheFirstKept`.
