# L196: a restore ignored the sound disk of a holder that was catching up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found it, on real processes and with no rogue. A seat moved after the backups. One holder then missed some writes, and was catching up when the other two lost their disks.
The restore gave its seat to an empty disk, and confirmed reads gave the backups' values for all 24 keys that its disk had newer ones of.

**Cause.** A manifest left out a replica that was below its floor, as if it had lost data. But that has all that it had before it fell behind.

**Fix.** `backup --keep-disk` lists it (`internal/server/backup.go`) as `behind`, under the last roster in which its log took part. As with [L181](bug-l181-restore-ignores-a-leavers-disk.md), it counts neither as one of the two nor for the time, and comes before newcomers for the third seat.

**Cost.** `backup.json` has a new field, which is signed, so an earlier build refuses a file that has it.

**Limit.** As for L181, only one such disk gets a seat. A backup that is taken while its replica catches up still does not list it.

**Tests.** `TestRestoreKeepsTheDiskOfAHolderThatIsCatchingUp`, and two cases of `TestRestoreSeatsTheCopyOfAServerWhoseSeatHasMoved`. On real processes 24 of 24 writes were lost before the fix, and none after.

**Attacked** by another tester, on real processes. It held when the holder was killed and restarted, early or late in catching up. It does not hold against one false file. A holder whose disk was lost signed one that said `behind`, with a later time, and got the third seat.
The 24 confirmed writes on the sound disk were then missing, in two of two runs. They were after the time that the restore named, and `amend` said that the shard would go on without that copy.
