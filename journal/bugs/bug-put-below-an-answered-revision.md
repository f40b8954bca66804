# A rogue leader lands a put below an answered revision

> **Current.** Open.

**Found by** reasoning: [the threat model](../../docs/threat-model.md#why-revisions-follow-real-time) has it as a limit. It has no script.

**How it shows.** A leader holds a put back, and dates its entries early. Another shard answers a write, and a get then misses the put. The put lands below that write's revision, so a watch from there misses it.

**Cause.** A put need only lie above the time at which its client sent it. A direct read leaves no trace that the followers could hold the leader to.

**Why it is open.** Followers would have to refuse entries that are dated below a read which they have answered. That changes how ledgers are dated and closed, and no mend was tried.

**Test.** `TestNoLeaderLandsAPutBelowARevisionAfterAGetHasMissedIt` is marked.
