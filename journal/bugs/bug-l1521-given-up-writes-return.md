# L1521: restoring a backup from before a lossy `recover` brings given-up writes back

> **Partly superseded** by [asking-about-restores.md](../asking-about-restores.md): the bug is mended.

**Found by** the project's own scenarios and simulator.

**Cause.** The copy was ranked by its own newest receipt, even beside one that ends just where the present era began.

**Fix.** A disk that ends at that base now ranks as of the present era, and so comes first. It no longer salvages the given-up tail from other disks, which had hidden its own.
If no such disk is left, `charter disks` and `charter succeed` name the shards in which writes may return.

**What has no fix.** The newer backup has the kept writes only as records among the given-up ones. Its ledger and older states are gone after `retention`.
So either all of them return, or the kept ones are lost with them. To lose nothing was chosen.
`TestANewerBackupMayLackWhatARestoreHasKept` searches every row of such a backup, and finds no trace of a kept value that a given-up write has replaced.

**Within `retention`.** Such a backup still has a root below the earlier base, and the ledger from there. Its frozen copy now supplies just that to an empty member or home server, and the advice waits for it.
Taking the copy itself back would undo stored checkpoints, which the store never does, and erase the last trace of acknowledged writes.

**A successor** is signed before any disk could be rewound. So a description now says how far back its disk can supply, and `charter succeed` proposes the earlier base (`internal/backup/rewind.go`).
The copy is adopted with `--accept-frozen`, and supplies the others. If two home servers have such copies, the shard waits until one is discarded.

That needs a disk which [shows that the restore's era has served](bug-l3521-a-rewind-to-an-unserved-era.md). The charter does not say whether a `recover` was used.
Going by the charter alone would lose acknowledged writes whenever the council died first (`TestASuccessorKeepsWhatAnUnusedRestoreWouldHaveGivenUp`).
With only a backup from before the restore, both runs give the command the same files, so no fix can be whole. It could be narrowed if outsiders kept a receipt of each restore's era, which was not built.
`TestASuccessorGoesBackWithinItsBackupsLedger` stays marked.

**Tests.** `TestASuccessorRevivesNothingOnceADiskShowsTheRestore`, `TestASuccessorWithTwoFrozenMembersRevivesNothing`, `TestASecondRestoreGoesBackWithinItsBackupsLedger`, `TestASecondRestoreRevivesNothingThatItNeedNot` and `TestASecondRestoreKeepsWhatTheFirstKept`.
