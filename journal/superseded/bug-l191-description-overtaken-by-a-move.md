# L191: a restore counted on a sound disk that had given the shard up since it was described

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found it, on real processes and with no rogue. A stand-in described its disk with `backup --keep-disk`. Its seats then went home, and it freed those records.
The restore counted on it for them, so it refused to start, and advised moving its disk aside. That disk had the only later writes of other shards, and they were lost.

**Cause.** The description of a disk was treated like a copy, although its server runs on after it.

**Fix.** `Restoring` (`internal/backup/restore.go`) refuses a description that lists a shard under a roster which has ended, and says how to describe the disk again while no seat can move.
It still takes that of a leaderless server with no seat, which counts for nothing but the third seat ([L181](bug-l181-restore-ignores-a-leavers-disk.md)). So a restore never counts on a sound disk for a shard that it may have left.
A server that refuses to start now says to keep its disk, and what to sign if other shards need it.

**Tests.** `TestRestoreRefusesADescriptionThatAMoveHasOvertaken` and `TestRestoreCountsOnNoSoundDiskAndSeatsNoneThatWouldUndoItsCopies`.

On real processes the first case is now refused. With the disks described again every server starts, and only the shards that lost all three disks go back.

**Cost.** Some disks must be described twice. The file of a firm that will not do so can be left out. No format changes.

**Attacked** by another tester, by reading and on real processes. Its own case held with 12 shards: three disks were described again, and the restore was then taken. In three random runs no description was refused for good.
