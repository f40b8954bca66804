# L3: a restore erased shards whose seats had moved since the copies

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A restore goes by the disks that servers will start from.

**How it showed.** Found by the review of fc58454. A restore reseated each shard on the servers that held it when the copies were taken, while the guide told servers with sound disks to keep them.
So present holders that had every write were unseated, and former holders started on disks that had long given the shard up. It came back old, or empty.

**Cause.** The amendment was worked out from one set of disks, and the union was started from another.

**Fix** (`Restoring` (`internal/backup/restore.go`)).

- A server that keeps a sound disk sends a manifest of that disk, which `backup --keep-disk` writes. It also lists replicas that wait for a join grant, on their operator's word.
  Two such holders are the newest pair, so their shard keeps its seats.
- Beside the two newest copies of one roster, the third seat goes to a copy of a later roster, or else to a holder that has come since. Raft then elects the best of the three.
- If no two copies are of one roster, the latest and one of another firm will do: it has all that was written under earlier rosters. The first trial on real processes needed that.
  A shard with fewer can be given a waiver of its own, so that it does not hold up the others.
- Where seats have moved, the waiver names the servers whose earlier copies it counts on. Each refuses a disk from before the restore that has no log of the shard.
- A copy that had no leader counts only while its roster stands. The shard may have moved on without it, long before the time on its manifest.
- Waivers in a restore call servers by number. By key, those for 2,000 shards did not fit in an amendment.

**Tests.** `TestBugRestoreErasesSoundDisks`, `TestBugRestoreCountsOnCopiesThatSoundDisksReplace`, `TestRestoringSaysWhatMayBeLostAndFindsTheCopies`, `TestRestoreOfThousandsOfShardsFitsInAnAmendment`.

**Cost.** One more step in the guide, and new fields in a waiver and a manifest. A restore can move at most 4,095 shards from their homes.
A server that is counted on and starts on an empty directory is not stopped, since that is also how it comes back from a later loss.
