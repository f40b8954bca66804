# L132: one amendment could evict every holder of a shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found it, on real processes. Three firms changed their servers' keys and evicted the old ones, all in one amendment. `sign --client-key` and `publish` passed it.
No evicted server can be seated again, so the shard that those three held was lost, with its confirmed writes. With two of them a shard [stopped](bug-h200-two-evicted-holders.md).

**Cause.** The [check](checks-before-publishing.md) refused only if it could name a holder that was not whole. One that was whole and was evicted too, or one that was exposed, was not named.

**Fix** (`needs` (`client/ready.go`)). It goes by the whole copies that stay. To evict a whole holder takes two, with or without a waiver. An exposed server's word counts for none.

**Test.** `TestNoAmendmentDoesWithoutANeededCopy` has eight more cases.

**Cost.** Two holders of a shard are evicted in turn, or with `--accept-possible-loss`.

**Attacked since.** On real processes. Two holders that answered late could still be evicted, which is [L140](bug-l140-eviction-of-two-that-answer-late.md). A dead holder can still be evicted. By reading, no step of the guides is refused.
