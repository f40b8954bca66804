# H3401: a slanderer holds up another firm's drain

> **Current.** Mended for a rogue that has lost its seat. Open for one that keeps it.

**Found by** an independent, model-run test of rogues during amendments, on real processes at 965a946a.

**How it shows.** One server of a shard's home plays `slander`, and the firms drain the other two. One of those still led after 240 s, in four runs of four, where the drain otherwise ends in seconds.
The shard serves, and `status` has no warning. The drain ends once the rogue is evicted. `TestASlandererKeepsNoDrainingServerSeated` showed it in 20 seeds of 20.

**Cause,** by reading. `policy.Decide` moves a working shard only nearer home, and only to pairs with no mark. The rogue marks every pair with itself, so home is out of reach.
Trading the draining server for a stand-in is no nearer, since both count as away.

**Fix.** No mark bars a move nearer home that unseats a draining server. If the rogue then slanders again, it is replaced in the usual way, and by a stand-in, since a draining server is no candidate.
We first thought that a candidate outside the home would have to fill without a seat. The test passes at 20 seeds of 20.

**Cost.** A home server that has lately failed may be tried sooner, once for each draining seat.

**What is left.** A rogue that sits beside two draining servers marks its pairs with all newcomers, complains of nobody, and signs no successor (`TestAMemberThatMarksAllItsPairsKeepsNoDrainingServerSeated`, marked). The shard serves.
Each complaint that it does not sign makes the policy choose another line-up, which ends that complaint before the second member has made its own.
To treat an overdue drain as a failure would end that, but a rogue that then refused to close would stop a shard that works. A home server that never catches up also holds a drain, and looks like a slow one.
