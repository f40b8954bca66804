# H2014: one put that waited for a lock stopped its client's writes to that shard

> **Current.**

**Found by** an independent, model-run test of transactions and watches, at 13fd760d.

**How it showed.** Beside it, puts of free keys fell from 10,686 in 25 s to 781.

**Cause.** A series of numbers goes on for only 256 writes beyond one that is open.

**Fix.** If that one has met a lock, the others go on in a further series (`session/numbers.go`).

**Cost.** A process may leave up to 64 series in a shard's state, in place of one. If locks hold up all 64, writes wait as before.

**Test.** `TestAPutThatWaitsForALockHoldsUpNoOtherKey`.
