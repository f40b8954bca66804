# A busy server never checked its old files, nor missed its directory

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. It had no script.

**How it showed.** Under 600 kB of writes a second, a spoilt old file was not found in 47 minutes. A server whose directory had been deleted signed writes for six minutes.

**Cause.** The scrubber began again only at the newest file, and new ones came faster than one a turn. Writes and syncs of a deleted file that is open go on succeeding.

**Fix.** A pass ends at the files that were newest when it began. Each second the disk looks whether the log's newest file still has its name, and stops if not.

**Cost.** One small row in the index, which older programs pass over. A server can still sign for a second after its directory has gone, which to the union is the loss of one disk.

**Test.** `TestTheScrubberComesBackToOldFilesOnABusyServer`, `TestADiskWhoseDirectoryIsDeletedStops`.
