# L2412: the backup of a server that was behind lacked earlier writes, unreported

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to recovery.

**How it showed.** A server was backed up while it caught up after a restart. The command named no shard, and a restore lacked 38 of 100 writes from five seconds before.

**Cause.** The backup waited only for receipts of the writes that the server knew of. One that has no seat, or is cut off, does not know what it lacks.

**Fix.** For each shard of which it is home or has a seat or records, the server must help to make a new receipt, and hold the records through that. Otherwise the shard is named.

**Cost.** A backup of an idle server waits about a second for the next tick, and one that names a shard waits five.

**Test.** `TestTheBackupOfAServerThatIsBehindNamesItsShard`.
