# A watch of one key went on across a restore

> **Current.**

Found by an independent, model-run test: `one-key-watch-hides-a-restore`.

**How it showed.** `etcdctl watch KEY` heard of a put, and a restore lost that put. The watch neither ended nor gave an event.

**Cause.** [The mend for a lock's standby](bug-standby-fails-after-a-restart.md) lets a watch skip ahead if the key's record is older than all that it has heard. After a restore the record is older too.

**Mend.** On a shard that has been restored, the watch skips ahead only if the record's entry lies beyond the base of every restore. The watcher's revision is then from after them all, so it has heard of no lost write.
We did not compare the revision with the time of the `recover`, which is one machine's wall clock.

**Cost.** On such a shard, one ask for the key's history. The watcher of a key from before the restore is told "compacted" once its revision has expired, as etcd would tell it.

**Test.** `TestAWatchOfOneKeyIsToldThatARestoreHasSetItBack`.
