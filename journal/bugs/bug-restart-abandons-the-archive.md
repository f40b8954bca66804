# A restarted server forgot what its archive lacked

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `restart-abandons-the-archive`.

**How it showed.** A drained server whose archive was out exited with 1, and said to run it again. That run deleted the copy and stopped with 0. The archive had 1 of 21 versions.

**Cause.** The feed knew a shard only once the process had run one of its entries. This was a hole in [an earlier mend](bug-drain-abandons-the-archive.md).

**Fix.** At its start the feed notes where each stored copy ends, and the archive owes that much. The same rule covers a server that is run alone, whose shards stand still too.

**Cost.** A start reads a receipt for each shard. An archive that is new or behind begins to catch up at once, and not at each shard's first entry.

**Test.** `TestARestartedServerArchivesTheShardsThatStandStill`.
