# H3401: a slanderer holds up another firm's drain

> **Current.** Open. No fix was tried.

**Found by** an independent, model-run test of rogues during amendments, on real processes at 965a946a.

**How it shows.** One server of a shard's home plays `slander`, and the firms drain the other two. One of those still led after 240 s, in four runs of four, where the drain otherwise ends in seconds.
The shard serves, and `status` has no warning. The drain ends once the rogue is evicted. `TestASlandererKeepsNoDrainingServerSeated` shows it in 20 seeds of 20.

**Cause,** by reading. `policy.Decide` moves a working shard only nearer home, and only to pairs with no mark. The rogue marks every pair with itself, so home is out of reach.
Trading the draining server for a stand-in is no nearer, since both count as away.

**What a fix needs.** A draining server would have to count as further away than a stand-in. But a working shard seats only a server that has caught up, lest it trade a full copy for an empty one.
So a candidate outside the home would also have to fill without a seat.
