# A1241 and A1242: a sound server could be made to admit a loss

> **Current.** Fixed.

An admission of loss is no proof, but it goes on the server's record. Any member that holds an old vouch can challenge it, and no random run had done so.
`sim --upkeep` now challenges five a second, and demands a true answer of each server that has its own disk. At first 11 seeds of 60 failed.

**A1241.** A server truncated by one `retention` and one clock, and was judged by another.

- After the firms had made `retention` longer, all that was rightly dropped counted as lost. An answer is now judged by the shortest `retention` since the charter version of its checkpoint.
  A member with an older build takes that answer only once the longer term has passed, and suspects the server until then. Test: `TestALongerRetentionMakesNobodyAdmitALoss`.
- A server whose clock was ahead dropped its ledger early, and one whose clock had gone back took its own truncation for a loss.
  It now truncates by the earlier of its own clock and the shard's, and answers by the later. Test: `TestAWrongClockMakesNobodyAdmitALoss`.

**A1242** took no more than a cut, and showed in a few seeds of 600. A server had vouched for entries that it later set aside. It tried to replay those from its last three checkpoints, which lay beyond the branch.
It could also truncate to such a checkpoint, which neither leads to the entry nor comes after it.
It now replays from below the branch, and keeps that root until a checkpoint beyond the branch's end is old enough. `TestCopyAgainstModel` has the same rule. Test: `TestALeaderAnswersForEntriesThatItHasSetAside`.
