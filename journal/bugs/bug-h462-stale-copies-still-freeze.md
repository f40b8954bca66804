# H462: a merely stale copy froze if it had missed two recoveries

> **Current.** Fixed for up to eight recoveries. `TestACopyThatHasMissedTenRecoversCatchesUp` is marked.

**Found by** the project's own scenarios and simulator.

**How it showed.** An operator had to discard it. Nothing was lost, and such a copy can [still be a base](bug-l2037-the-newest-backup-freezes.md).

**Cause.** Members remembered what was kept of only the last era.

| Option | Why it was not taken |
|---|---|
| Hand on what was kept of every era | After the second recovery only its survivor knows, and one word must not have the last trace of a write deleted |
| Go by the charter, and take a copy as kept if each `recover` since names a survivor | Built, and the marked test passed. But a lying survivor then has the last trace of a write erased (`TestALateStandInKeepsWhatASurvivorHasLeftOut`) |
| Move the copy aside, and fill a fresh one | The right mend for the seat, but a new format of the disk, which 13fd760d could not go back to. The old copy still needs discarding |

**Fix.** A server that hears two members say what their era has kept stores both signed reports, with their certified epoch: a *testimony* (`internal/member/testimony.go`).
After a second recovery, members ask each other for those once in each epoch, and a copy that is unproven keeps asking. It follows them back from the present era, and takes the lowest index on the way.
So it still takes two members of each era to have a copy replaced. Two stale backups beside a survivor no longer need discarding either (`TestTwoStaleBackupsBesideASurvivorNeedNoDiscarding`).

**Cost.** One more kind of `Want`, in protocol 7, and up to eight testimonies on the disk for each recovered shard.

**Limit.** A copy still freezes if it has missed more recoveries than that, or an era of which no two members' word is left. It may then have the last trace of a write.

**Tests.** `TestACopyThatHasMissedTwoRecoversCatchesUp`, `TestACopyThatHasMissedFourRecoversCatchesUp` and `TestNoTestimonyHasACopyOfALostWriteReplaced`.
