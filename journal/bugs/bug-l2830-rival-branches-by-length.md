# L2830: `adopt` compared rival branches by their length

> **Current.** Fixed.

**Found by** reading, as the rest of [L2826](bug-l2826-a-shorter-branch.md), and then shown in the simulator.

**How it showed.** A late disk had an acknowledged write that the successor lacked, and was adopted with no word. That took a second restore from a longer branch, or an earlier successor on a leader's abandoned tail.

**Could it lose a write?** In both runs an earlier step had already given the write up, and a new proposal would not have brought it back. A copy with records kept it, and was shown as frozen later.
A stand-in's copy could be erased, with or without `adopt`: that is [L2831](bug-l2831-a-stand-in-fills-over-lost-writes.md).

**Cause.** Each base that the disk had missed counted as having kept any shorter ledger.

**Fix.** `ranking.Rivals` lists the bases that may be of another branch, for both `adopt` and the advice. A disk that does not hold each of them is refused.
A succession names its base's epoch, so there the answer is exact.

**Cost.** A `recover` names no such epoch. So a backup from between two restores is refused even if the second kept it. `--accept-frozen` takes it.

**Tests.** `TestNoDiskIsAdoptedFromAShorterBranch` and `TestNoDiskIsAdoptedWhoseEpochAnEarlierSuccessorMissed` fail without the fix. `TestABackupThatHasMissedASuccessorIsAdopted` is the control.
