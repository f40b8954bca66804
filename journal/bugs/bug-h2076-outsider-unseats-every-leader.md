# H2076: one server unseated every shard's leader

> **Current.** Fixed.

**Found by** an independent, model-run test of accountability, at 13fd760d.

**How it showed.** Once a second, a server sent every other a delete for each shard, signed by itself. The 40 shards in which it had no seat changed epochs 273 times in 45 s.

**Cause.** Decoding took a write that any member had signed, but the rules take only a client's. A follower forwarded it, heard "unsigned", and concluded that the leader had stripped the signature.

**Fix.** Decoding demands a client, as it already did for transactions. That costs nothing.

**Test.** `TestOnlyAClientsWriteIsTaken`.
