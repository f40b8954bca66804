# H3790: a backup warns of shards that only sleep

> **Current.** Fixed.

**How it showed.** On a healthy, idle union of 64 shards, `ledgerwatch backup` said that the copy might lack the last writes of 17 of its server's 24 shards. Nothing was lacking.

**Cause.** A backup [waits five seconds for a new receipt](bug-l2412-backup-while-catching-up.md) of each shard, since only that shows that the server is not behind. [A sleeping shard](../idle-shards-sleep.md) makes one each minute.

**Fix.** The server asks each leader for an entry, once a second while it waits. The ask is a want for the newest receipt with a field that was unused, so ead48d02 takes it for a plain one. It counts as a client's call does, so no peer can get more than one entry at each beat.

| Not chosen | Why |
|---|---|
| Wait for each sleeping shard's next entry | The backup of an idle server would take over a minute |
| Trust a member that is at rest | One that is cut off is at rest too, while a later epoch takes writes |

**Cost.** A backup wakes its server's shards for about three seconds. A shard whose leader still runs ead48d02 is warned of as before.

**Test.** `TestABackupNamesNoShardThatOnlySleeps`.
