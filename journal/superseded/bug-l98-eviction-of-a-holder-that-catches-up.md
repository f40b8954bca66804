# L98: an eviction overlooked the versions of a holder that was catching up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It is what the fix of [L76](bug-l76-eviction-loses-a-holders-versions.md) had left.

**How it showed.** Found by a tester of that fix, in a test of the check alone. The only holder with a shard's older versions had just restarted, and so did not say that it was whole. `charter publish` let the firms evict it.

**Cause.** The check took only a holder that was whole to have versions.

**Fix.** The check (`client/ready.go`) counts every holder that answers, has a log, and is not exposed.

**Test.** `TestNoAmendmentDoesWithoutANeededCopy`.

**Cost.** To evict a running holder that never catches up, while a peer has a gap, takes a drain or `--accept-possible-loss`. One that does not answer can still be evicted, with whatever only it has.

**Attacked since,** in vain, but only by reading: for a holder whose versions the check still overlooks.
