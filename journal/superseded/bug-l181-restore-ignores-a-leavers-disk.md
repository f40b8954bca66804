# L181: a restore ignored the sound disk of a server whose seats had moved

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found it, on real processes and with no rogue. A server was down for longer than `absence`, so its seats moved. The others then lost their disks.
After a restore by the guide, confirmed reads gave the backups' values for all 16 keys that its disk had newer ones of.

**Cause.** A manifest listed no shard in which its server had lost its seat. And the third seat went to a newcomer before any copy of the same roster as the pair, which was taken to be older.

**Fix.** A manifest (`internal/server/backup.go`) lists such a copy as leaderless, under the last roster in which its log took part. So it counts neither as one of the two nor for the time.
`seatsFor` (`internal/backup/restore.go`) gives it the third seat, unless a copy of a later roster needs that. If it is a backup and no sound disk, a newcomer that has sent no manifest still comes first.
If one backup is of its roster, and later than all others, both are seated.

**Cost.** A restore can seat such a server although its disk is older than the backups, and the seat then moves again. No format changes.

**Limit.** There are three seats. Of two such disks of one roster, only the one that was described last gets one.

**Tests.** `TestManifestListsTheCopyOfAServerWhoseSeatHasMoved` and `TestRestoreSeatsTheCopyOfAServerWhoseSeatHasMoved`. On real processes the first case lost 16 of 16 writes before the fix, and none after.

**Attacked** by another tester, on real processes. Its own case held. So did three random runs of moves, waivers, lost disks and restores under load. A false file can take the third seat, as under [L196](bug-l196-restore-ignores-a-holder-that-is-behind.md).
