# H79: a restore waited if the newest disk had no attestation to show

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, unless the newest disk was copied in the middle of a refill. For that no fix is possible. Nothing is lost, and `status` names [the remedy](bug-l43-remedy-replaces-the-newest-disk.md).

**How it showed.** It was what [H67](bug-h67-restore-from-disks-far-apart.md) had left. The versions between an old copy and the newest disk had a gap, as when the two are further apart than `history`. And a peer had withheld its attestation,
or the old copy [could not tell](bug-l54-attestations-of-an-earlier-log.md) that its own server's was later than itself. The shard waited with the status `differ`.

**The cause.** The old copy could not tell that disk from a rogue's fork, which would undo its confirmed writes. It looked only at strides and versions, and both expire.

**The fix.** [Prints](bug-w2-a-shard-that-went-back.md) do not expire, and each row of them names the one before by its hash. So under a new waiver, once the leader has no more strides, the copy follows the rows back from the offer (`internal/server/yielding.go`).
It gives way if they lead to its own last row, and the next has the print of its own commit. The offer must be that leader's, of the term that it still leads.
The copy has then seen for itself that the leader's log has every entry that it has committed. That rests on nobody's word, and shows more than the versions do, which cover only writes.

To go by its own server's attestation alone was not built: that would have the copy give way on less than before.

**What is left.** A disk that was copied before its refill had fetched the prints may have no tie to the old copy at all: no stride, version, print or attestation. A rogue with a fork can show exactly as much, so the copy must wait.

**Tests.** `TestRestoreServesAlthoughAnAttestationWasWithheld` and `TestOldCopyGivesWayToALogWhosePrintsPassThroughItsOwn` fail without the fix. `TestPrintsLetNoForkUndoAConfirmedWrite` fails if either comparison is left out.
`TestRestoreServesFromADiskThatCanShowNothing` is expected to fail.

**The cost.** The copy fetches 16 bytes for each entry that it lacks, and stores none. It starts again if the offer changes. No frame or stored form has changed.

**Attacked since,** in vain, but only by reading: for rows from another log, or an offer that changes during the walk.
