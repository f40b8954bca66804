# The last two days of an archive are not enough to rebuild a shard

> **Current.** Open. The manual now asks for 45 days, which is a weaker promise and no mend.

**Found by** an independent, model-run test, with the script `moved-archive-days-break-the-rebuild` and `HOT=1`.

**How it shows.** The manual said that the last two days before a revision are enough to export or rebuild it. Each firm kept three days of five, and a shard then lost its three disks. The rebuild lacked that shard, and so all 100 of its writes.

**Cause.** Of 30 daily checkpoints, 29 have only the values that are new since the one before. So a rebuild needs every checkpoint back to the last whole one.

**What was done.** Days that were moved to another folder are now read as part of the same archive, if that folder is given too.

**Not tried.** A whole checkpoint each day would keep the promise. It would write every record again each day.

**Test.** `TestTheLastTwoDaysAloneRebuildAShard` is marked as expected to fail. It rebuilds from all days, deletes all but three, and tries again.
