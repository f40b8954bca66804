# L1521: restoring a backup from before a lossy `recover` brings given-up writes back

> **Current.** Fixed as far as the disks allow.

**Found by** the project's own scenarios and simulator.

**Cause.** The copy was ranked by its own newest receipt, even beside one that ends just where the present era began.

**Fix.** A disk that ends at that base now ranks as of the present era, and so comes first. It no longer salvages the given-up tail from other disks, which had hidden its own.
If no such disk is left, `charter disks` and `charter succeed` name the shards in which writes may return.

**What has no fix.** The newer backup has the kept writes only as records among the given-up ones. Its ledger and older states are gone after `retention`.
So either all of them return, or the kept ones are lost with them. To lose nothing was chosen. No marked test can demand a third outcome.

**Tests.** `TestASecondRestoreRevivesNothingThatItNeedNot` and `TestASecondRestoreKeepsWhatTheFirstKept`.
