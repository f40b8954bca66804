# H462: a merely stale copy freezes if it has missed two recoveries

> **Current.** Open.

**Found by** the project's own scenarios and simulator.

**How it shows.** An operator must discard it. Nothing is lost, and such a copy can [still be a base](bug-l2037-the-newest-backup-freezes.md).

**Cause.** Members remember what was kept of only the last era.

| Option | Why it was not built |
|---|---|
| Hand on what was kept of every era | After the second recovery only its survivor knows, and one word must not have the last trace of a write deleted |
| Go by the charter's bases | A survivor names none, and a longer base may be of another branch |
| Move the copy aside, and fill a fresh one | The right mend for the seat, but a new format of the disk, which 13fd760d could not go back to. The old copy still needs discarding |

**Test.** `TestACopyThatHasMissedTwoRecoversCatchesUp`, which is marked as expected to fail.
