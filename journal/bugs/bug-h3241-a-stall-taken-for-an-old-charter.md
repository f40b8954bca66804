# H3241: a stall was taken for a leader that keeps to an old charter

> **Current.** Fixed.

**Found by** a test of [starved unions](bug-k19-starved-unions-keep-changing.md).

**How it showed.** After a stall, followers complained 249 times that their leaders kept to an old charter. There had been no amendment.

**Cause.** The ground was the time since an entry had gone by the newest charter, while the shard served. The first receipt after a stall is of an entry from before it.

**Fix.** That time counts only up to the last entry that has come. A timer that runs only while the shard serves was rejected, as a rogue could reset it by pausing its receipts.

**Test.** `TestAStallIsNotTakenForALeadersOldCharter`.
