# W3: backups were taken for current disks

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Three servers started from copies that `ledgerwatch backup` had made, or one from a copy and one from nothing while the third had been away. The shard served old records, with no amendment.

**The cause.** Only a peer's signature could show that a disk was old, and no such peer was left. The command that made the copy knew, and did not write it down.

**The fix.** The copy has a mark for each shard's log. Such a replica counts as shown to be old, and ignores join requests and grants (`internal/server/backup.go`). The mark goes when the replica opens blank to be refilled,
or learns of a waiver or a restore that the copy does not know. That may be one which was signed for an earlier loss: no disk can know better. A copy made by other means has no mark.

**Tests.** `TestBugCopiesAreTakenForCurrentDisks`, `TestBackupMarkOutlastsRestartsAndAWaiverThatTheCopyKnows`, `TestOneBackupIsRefilledWithNoWaiver`.

**The cost.** A backup of an idle shard is refilled although it lacks nothing, and two such need a waiver. The disk has a new kind of row.
