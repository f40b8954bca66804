# H462: a merely stale copy freezes if it has missed two recoveries

> **Current.** Open.

**Found by** the project's own scenarios and simulator.

**How it shows.** An operator must discard it. Nothing is lost, and such a copy can [still be a base](bug-l2037-the-newest-backup-freezes.md).

**Cause.** Members remember what was kept of only the last era.

| Option | Why it was not taken |
|---|---|
| Hand on what was kept of every era | After the second recovery only its survivor knows, and one word must not have the last trace of a write deleted |
| Go by the charter, and take a copy as kept if each `recover` since names a survivor | Built, and the marked test passed. But a lying survivor then has the last trace of a write erased (`TestALateStandInKeepsWhatASurvivorHasLeftOut`) |
| Hand on two members' signed reports of each era | Sound, and left to try. It needs a new frame and a new row on the disk |
| Move the copy aside, and fill a fresh one | The right mend for the seat, but a new format of the disk, which 13fd760d could not go back to. The old copy still needs discarding |

**Test.** `TestACopyThatHasMissedTwoRecoversCatchesUp`, which is marked as expected to fail.
