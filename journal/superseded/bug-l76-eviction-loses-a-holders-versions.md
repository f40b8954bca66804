# L76: an eviction overlooked the versions that only a holder had

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It is what the fix of [L53](bug-l53-eviction-loses-kept-versions.md) had left.

**How it showed.** In an attack on that fix, in the check alone. Two holders had been refilled, had given up waiting for older versions, and so said that they were whole. `charter publish` let the firms evict the third, which alone had those versions.

**The cause.** The check looked for versions only in spares and kept copies, and not in the present records of a holder.

**The fix.** The check (`client/ready.go`) also refuses to evict a holder that is whole and not exposed, while another that stays has a gap.

**Test.** `TestNoAmendmentDoesWithoutANeededCopy`.

**The cost.** A refilled replica has a gap for `history`, if any versions had expired. For that long its running peers must be drained before they are evicted, or need `--accept-possible-loss`. A rogue can claim such a gap.

**Attacked since.** A holder that was catching up was still overlooked: [L98](bug-l98-eviction-of-a-holder-that-catches-up.md).
