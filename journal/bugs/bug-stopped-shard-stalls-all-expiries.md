# One stopped shard kept a firm's leases from ending on the others

> **Current.**

Found by an independent, model-run test: `stopped-shard-stalls-all-expiries`.

**How it showed.** 400 dead workers had keys in a stopped shard. A lock of 5 s on sound shards then stayed held for 100 s.

**Cause.** A gateway ends 64 leases at once, and each that needed the stopped shard kept its place for 10 s, again and again.

**Mend.** While a shard seems stopped, an ending gives up its place after 250 ms. Leases that have failed to end are tried in a pass of their own.

**Cost.** Up to 2,560 endings may then wait at once. The first pass still takes a second for each 256 such leases.

**Test.** `TestALeaseEndsThoughManyOthersWaitForAStoppedShard`.
