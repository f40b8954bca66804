# W3400: a leader that holds its clock back puts a payment before an earlier add

> **Current.** Mended by [the deciding shard](../the-deciding-shard.md), which commits above the stamps of all votes.

**Found by** an independent, model-run check of clients' records, beside the rogue `freeze-clock`.

**How it shows.** A payment from A to B is prepared on A. A credit to A is answered at revision R. A get of B then lacks the payment, which is prepared there afterwards, and commits 105 ms below R. No money is lost, but no order of the three respects real time.

**Cause.** An add is answered while a payment with a lower proposal is undecided on its key. Only the other shard's clock then puts that payment after it, and followers let a leader lag by two seconds and more.

These were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Let followers bear less lag | They cannot tell a backdated entry from a delayed one, so a window stays, and honest leaders are replaced |
| Answer an add only once all lower proposals on its key are decided | It needs no clock, but breaks promise 115: a stalled shard would freeze a busy account |
| Have each get wait for an entry that is later than the followers' time | Every get would take a sync and two rounds |
| Take a revision from the times at which followers vouch | Chosen, for rules 5. It changes vouches, votes and their proofs |

**Test.** `TestAGetFollowsAnAnsweredAddThoughALeaderHoldsItsClockBack` lets either shard decide.
