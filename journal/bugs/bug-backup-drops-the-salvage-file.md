# A backup lacked the salvage files, and the labels of its rows

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its scripts are `backup-drops-the-salvage-file` and `new-backup-passes-for-format-3`.

**How it showed.** A server with a salvage file and no archive was backed up, and lost its disk. The salvaged writes were gone. An older program that was started on a new backup changed it before it refused it.

**Cause.** A backup had only the store's rows, and the labels of a new folder.

**Fix.** The command copies the salvage files after the rows, so that each write is in one or the other, and the manifest lists them. The copy gets the labels of its charter's rules.

**Cost.** None.

**Test.** `TestABackupHasTheSalvageFilesAndTheLabelsOfItsRows`.
