# H67: a restore from disks that are far apart stops the shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. The fix of [L34](bug-l34-restore-elects-a-fork.md) caused it. That bug lost confirmed writes without a sign, so it was worse.

**How it showed.** With no rogue, by the documented steps. One disk was newer than the others by more than `history`, and a key had been written twice in between. The shard never served, and its status said `differ`.
Another waiver did not help. Six mixes of new, old and empty disks were tried. All stopped, and all had served before L34's fix.
The case of [H17b](bug-h17b-waits-for-what-nobody-has.md) was back too, where the newest copy lacks versions that it had yet to fetch.

**The cause.** An old copy gave way only once it had followed the leader's strides or versions back to its own. Strides are dropped as soon as the peers have passed them, and a replaced version expires. One gap ends the walk.

**The fix.** The newest disk now has other firms' word for its log (`internal/server/attesting.go`). A replica signs an *attestation* of a root once it has seen all three commit the log up to there,
which is what a witness waits for before it confirms a result. Each replica keeps its peers' newest attestations, and the strides since.
An old copy gives way if the leader's offer leads back to roots that **both** of the leader's peers have attested, under the copy's own roster, and no lower than the copy's commit.

Such a root is confirmed, and all that is confirmed is on one log. So the leader's log has every confirmed write that the copy has.
A rogue has no such attestation of a fork: no honest replica attests a root that the other lacks. One from before the fork is lower than any write that the fork would undo.

To keep every stride back to the peers' last backups would not have covered an image of a disk, of which no server knows. To have the firms name a disk would have had them trust one firm's.

**Tests.** `TestRestoreFromDisksFurtherApartThanHistoryServes`, `TestOldCopyGivesWayAlthoughNobodyHasTheVersionsBetween`, `TestRestoreGoesOnByAttestationsUnderAnyRoster`. Against the fix: `TestAttestationsLetNoForkUndoAConfirmedWrite`, `TestNoRootIsAttestedThatOneReplicaLacks`.

**The cost.** Two new frames, a list in `Strides`, a row, and a purpose for signatures. A shard that is being written has each replica make at most two signatures and check two every ten seconds, and more often for a moment after a refill.
Strides are dropped about ten seconds later. A rogue that attests nothing makes its peers keep 8 MiB more of them for each shard.

**Attacked since.** Attestations from before disks went back undid a write ([L54](bug-l54-attestations-of-an-earlier-log.md)). In 200 random histories of lost disks, waivers, moves and restores, half with a rogue that showed any attestations ever signed, none undid a write that an earlier restore had not. A new key was only reasoned about.

**What is left** is [H79](bug-h79-restore-with-no-attestation.md). The newest disk may lack an attestation: a peer has withheld its own for 262,144 entries, or has given none since that disk was refilled. The old copy then follows the prints back, and the versions.
If both have a gap, the shard waits with the status `differ`, and [its remedy](bug-l43-remedy-replaces-the-newest-disk.md) applies. Only one firm's word is left then.
