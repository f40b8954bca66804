# H79: a restore waits if the newest disk has no attestation to show

> **Current.** Open. It is what is left of [H67](bug-h67-restore-from-disks-far-apart.md). Nothing is lost, and `status` names [the remedy](bug-l43-remedy-replaces-the-newest-disk.md).

**How it shows.** The versions between an old copy and the newest disk have a gap, as when the two are further apart than `history`. And a peer had withheld its attestation, or had given none since the newest disk was refilled,
or the old copy [cannot tell](bug-l54-attestations-of-an-earlier-log.md) that its own server's is later than itself. The shard waits with the status `differ`.

**The cause.** The old copy cannot tell that disk from a rogue's fork, which would undo its confirmed writes.

**Why it is not fixed.** With no attestation at all, only one firm's word is left. If just the third replica's is missing, the copy might go by its own server's alone. That would make it readier to give up a disk, and is not shown to be safe.

**Test.** `TestRestoreServesAlthoughAnAttestationWasWithheld`, which is expected to fail.
