# L140: two holders could still be evicted at once, if they answered late

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of [L132](bug-l132-one-amendment-evicts-every-holder.md) found it, on real processes and with no rogue. One amendment evicted a shard's leader and a follower, and both were paused for 0.6 s as it was published.
`publish` passed it, and the shard stopped. Only a waiver ends that, and it gives up the acknowledged writes that the third lacks. Without the pause the amendment was refused.

**Cause.** The [check](checks-before-publishing.md) waits for no server that is to be evicted, as it may be gone for good. Two whole copies were demanded only if that server said that it had one itself.

**Fix** (`needs` (`client/ready.go`)). Without a waiver, an eviction must leave two holders that are neither evicted nor exposed. That takes no word of the server that is to go.
The check for [L127](bug-l127-early-eviction-of-the-last-copy.md), which was written at the same time, refuses the case that was found too. It does not refuse one such eviction beside a proven liar.

**Test.** `TestNoAmendmentDoesWithoutANeededCopy`, in the two cases that answer late. That beside a liar fails without this fix.

**Cost.** None: such an amendment always stopped the shard.

**Limit.** A server that answers late still passes for one that is gone in the other checks, such as that for older versions which it alone keeps.

**Attacked.** Another tester read it, and ran the case again on real processes. The same check missed [a leaver](bug-l150-eviction-of-a-leaver.md).
