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

## A second attempt

**Built.** In a shard with a draining member, a complaint of a missing signature stood for eight times the usual patience, unless another member gave cause. So the second member's complaint could join the first's.
And such a shard could trade one of a failing pair for a full server, though that brought it no nearer home.

Each rogue below played in five arrangements of its seat and the draining ones, at one seed in the simulator. None of them complained. The figures are the drains that ended within a minute.

| The rogue | Before | With the mend |
|---|--:|--:|
| Marks all its pairs, as in the marked test | 3 | 5 |
| Wishes for no successor | 1 | 1 |
| Does both | 0 | 2 |
| Wishes for none, and once unseated says that it has not caught up | 0 | 0 |
| Wishes for none, and gives no consent | 0 | 0 |
| Is simply dead | 0 | 0 |

**Why it was taken out.** It mends the marked test's case, and a rogue has four other ways. Most of those that hide their wishes also had the shard change its epoch some 50 times in that minute, with the mend or without.
The last row shows the rule: a drain needs every server of the new home. To end that, a server outside the home must fill while it has no seat, or the drain must leave the shard with two full copies. Eviction remains the remedy.
