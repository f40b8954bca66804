# L190: a disk from after a waiver undid the newer copies of a later restore

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found it, on real processes and with no rogue. A shard went back to Monday, by a restore or a waiver. Tuesday's copies then arrived, and the firms signed a restore that
promised every write up to Tuesday. The third holder kept its disk. Both copies gave way to it, and confirmed reads gave Monday's values.

**Cause.** The command and the servers both took a log of a later roster to have all that was written under an earlier one. That holds across moves, and not across a waiver.

**Fix.**

- `Restoring` (`internal/backup/restore.go`) takes its two copies from after the last waiver that any manifest comes of. If there are no two, and there is a copy from before, it refuses. The firms then choose (`docs/operate/changing.md`) for each shard.
- A manifest can be missing or false, so the servers hold to the promise too. A copy that a restore has counted on (`internal/server/yielding.go`), from before an earlier waiver, gives way to a log from after it
  only if versions or prints show that it has the copy's writes. Otherwise the shard shows `differ`, until the disks of one side are moved aside.

**Tests.** `TestRestorePromisesNothingAcrossAWaiver`, `TestRestoreCountsOnNoSoundDiskAndSeatsNoneThatWouldUndoItsCopies` and `TestCopiesThatARestoreCountsOnGiveNoWayToALogThatLacksTheirWrites`.

On real processes the first case is now refused, or shows `differ` if no manifest tells of the disk. Each choice in the guide then kept the side that it names.

**Cost.** A manifest cannot show that a waiver lost nothing, so the command refuses after a harmless one too. Each such shard needs a `waive-grant`, and the restore's time does not hold for it.
An attestation no longer makes such a copy give way, so [H79](bug-h79-restore-with-no-attestation.md)'s wait is a little likelier. One firm can force that choice, for a shard that it has held since a waiver. No format changes.

**Limit.** If two firms have disks from after the waiver, the shard goes on from those with no question. The restore then does not bring back what the waiver lost.

**Attacked** by another tester, on real processes, with up to 24 shards. Each choice in the guide kept the side that it names, also with copies far apart, and with the sound disk started last.
In other runs a server sent the file of its copy and started on its disk from after the waiver. The shard stopped and gave no wrong answer, and the steps in the guide brought the writes of the copies back.
But a third copy, on which the restore did not count, gave way at once. And `status` showed `differ` only after calls had failed.
