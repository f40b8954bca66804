# H3790: a backup warns of shards that only sleep

> **Current.** Open.

**How it showed.** On a healthy, idle union of 64 shards, `ledgerwatch backup` said that the copy might lack the last writes of 17 of its server's 24 shards. Nothing was lacking.

**Cause.** A backup [waits five seconds for a new receipt](bug-l2412-backup-while-catching-up.md) of each shard, since only that shows that the server is not behind. [A sleeping shard](../idle-shards-sleep.md) makes one each minute.

**Options.** None has been built.

- Wait for each sleeping shard's next entry. The backup of an idle server would then take over a minute.
- Have the server ask each leader for an empty entry. That is the right mend, and needs a new message, with a bound on how often a peer may send it.
- Trust a member that is at rest. That is unsafe: one that is cut off is at rest too, while a later epoch takes writes.

Until then the warning errs on the safe side, and says that an idle shard causes it too.

**Test.** `TestABackupNamesNoShardThatOnlySleeps` is expected to fail.
