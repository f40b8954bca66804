# The last two days of an archive are not enough to rebuild a shard

> **Current.** Fixed.

**Found by** an independent, model-run test, with the script `moved-archive-days-break-the-rebuild` and `HOT=1`.

**How it shows.** The manual said that the last two days before a revision are enough to export or rebuild it. Each firm kept three days of five, and a shard then lost its three disks. The rebuild lacked that shard, and so all 100 of its writes.

**Cause.** Of 30 daily checkpoints, 29 have only the values that are new since the one before. So a rebuild needs every checkpoint back to the last whole one.

**Fix.** Each daily checkpoint has every value. Asking for 45 days, as the manual did for a while, was a weaker promise and no mend. Days that were moved to another folder are read as part of the same archive, if that folder is given too.

**Cost.** An archive now grows each day by its server's records, where it grew by their trie and the new values. For a server of 50 GB that is 0.6 MB a second more, by arithmetic. Nothing less keeps the promise: two days that rebuild a shard must hold each of its values.

**On real processes** a union lived through seven days, by a build whose archives took their dates from a file, as the lab's clock does not reach those. All disks and all but the last two days were then deleted. The export and the restored union had all 108 keys.

**Tests.** `TestTheLastTwoDaysAloneRebuildAShard` deletes all days but three. `TestDailyCheckpointsThatBuildOnEachOtherSpareTheEarlierEntries` reads the checkpoints of ead48d02.
