# Rivals for the same keys began at different shards, and starved

> **Current.** One cause is mended. Rivals now [wait in their client](../doors-and-shares.md), and seed 42 passes. Honest firms can still spend their allowances: see "What is left".

**Found by** `TestRacersAtTheirFloorsHoldUpNobodyForLong`. It has no script.

**How it showed.** From 406d9742 on, two transactions of seed 0 ran out of time. That commit draws random bytes, and so only changed the seed's story.
At ead48d02 two seeds of sixteen failed too, and seed 0 passed with a slowest transaction of 9.4 s, of the 10 s allowed.

**Cause.** Those that starved all put one key, beside up to 123 others that they shared. After a second, each [went first to where it was last blocked](../contended-shards-in-turn.md).
That is whichever shard spoke last. One began at shards 6, 6, 5, 8, 8, 1, 8 and 6, while most of its rivals began at 6. Each then held what another needed, and the key was held by attempts that had to be aborted.

**Mend.** The client counts its transactions at each key that they put or delete. One that is larger than a plain payment, and has a rival,
[goes first to the key with the most](../../internal/session/txnturns.go). Among equals it takes the lowest shard. That choice seldom changes between attempts, and clients with like loads make the same.
Only the client changed, and no rules.

|The test's mix|Seeds|Failed|Mean p99|Slowest took over 5 s|
|---|--:|--:|--:|--:|
|ead48d02|16|2|3.6 s|5|
|Before|64|4|3.0 s|12|
|**After**|64|1|2.3 s|1|

A run that was stopped for its backlog counts as failed and as slow, and has no p99. Four failures against one are too few to prove much. The other two columns say more.
These runs left out the oracle's check of the copies, for speed.

**Test.** `TestRivalsForTheSameKeysAreAllServed`. Without the mend it makes 25 transactions, and 11 are refused. With it, it makes over 70, and none is refused.

**Cost.** Such a transaction takes one more round while it has a rival, and its busiest key's shard decides. Rivals with no key in common to all gain little, and can lose.
Here 24 callers put some shared keys and two records, 15 ms apart, for 8 s, in four seeds:

|Keys|Made before|After|p99 before|After|
|---|--:|--:|--:|--:|
|2 of 12|236 to 248|226 to 253|1.3 to 1.5 s|1.3 to 1.8 s|
|3 of 24|165 to 177|184 to 199|2.0 to 2.4 s|1.8 to 2.0 s|
|6 of 48|64 to 78|47 to 95|3.5 to 4.1 s|2.8 to 7.2 s|
|6 of 6|26 to 30, and 7 to 10 refused|74 to 75|6.1 to 6.9 s|2.7 to 2.8 s|

**What failed.**

- Going to the busiest key only once stuck. At 24 ms, two seeds of eight still failed, as without it. Going there from the start, none did.
- Taking the first of equal keys in the transaction's own order. The test's mix liked that better (a mean p99 of 1.8 s), but "6 of 6" made only 7 to 10.
- Going there even with more than six contended keys. `TestAWideTransactionPassesACrowd` then took 3.2 s in one seed, as it waited in one long queue before all the others.
- Letting a holder finish before it gives way to a wide waiter at that one's first shard. Most of eight seeds at 24 ms were quicker, but one failed.

**What is left.**

- Seed 42 still failed. A near variant was traced there: honest firms had spent their allowances at some shards and not at others, so shards ranked two rivals differently, and each had to give way to the other.
  With allowances off, that variant's slowest took 3 s in place of 9. They are the defence against a rogue's locks, and were left alone.
- A client sees only its own transactions. Rivals through different gateways [lost by that](bug-rivals-deadlock-across-gateways.md).
