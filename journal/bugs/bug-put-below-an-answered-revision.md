# A rogue leader lands a put below an answered revision

> **Current.** Fixed, except after an undated get.

**Found by** reasoning: [the threat model](../../docs/threat-model.md#why-revisions-follow-real-time) had it as a limit. It has no script.

**How it showed.** A leader holds a put back, and dates its entries early. Another shard answers a write, and a get then misses the put. The put lands below that write's revision, so a watch from there misses it.

**Cause.** A put need only lie above the time at which its client sent it. A direct read leaves no trace that the followers could hold the leader to.

**Fix.** [Gets are dated](../dated-gets.md) by default, so the shard's clock has passed the answered revision before the get ends. That doubles a get's wait.

**What is left.** A get is undated if its gateway lacks the time, as gets must go on then, or if its caller asks for that.

**Tests.** `TestNoLeaderLandsAPutBelowARevisionAfterADatedGetHasMissedIt`. Its twin, `TestNoLeaderLandsAPutBelowARevisionAfterAnUndatedGetHasMissedIt`, is marked.
