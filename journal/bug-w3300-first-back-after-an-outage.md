# W3300 and H3301: servers that were back first served with the time of their crash

> **Current.** W3300 and H3302 are fixed. H3301 remains for long outages. 13fd760d has none of them. With slow clocks W3300 [is open](no-fix-arguments.md).

**Found by** an independent, model-run test of [the union's time](the-unions-time.md).

**How it showed.** All clocks were true. A shard's three servers crashed 30 s before the other five, and started first. Their puts got revisions 26 s below earlier ones, and a watch missed all 15 (W3300).
Under rules 3, after 65 s, they refused every write (H3301). If one had crashed two minutes before the others, no payment was made for as long (H3302).

**Cause.** Only a majority of clocks could raise the time. Those three bore each other out in the one that they had kept.

**The choice.** They see the same after a true outage as with [three fast clocks](bug-l3000-a-restart-lets-a-shard-leap.md). To leap can expire versions and leave the union ahead, and to serve without can reorder writes. Only waiting is never wrong.

**Fix.** Writes wait while no majority has confirmed the time, two firms' clocks are ahead of it, and enough firms are unheard to have agreed on a later one. Reads go on, and the server logs why.
Three firms' clocks may make up for ten minutes past the time that the server or two firms have kept, since a mistake of that size costs little.

**Cost.** After a longer outage of all servers, an upgrade of all at once, or founding, writes need over half of the firms' servers (H3301). The error speaks of overload.
Before rules 4, three fast clocks that start first can take ten minutes off memos and versions.

**Limit.** If the clocks of those who are back first are behind their kept time, nothing shows them an outage, and writes can still be reordered.

**Tests.** `TestThreeServersMakeTransactionsThoughOneHasKeptNoTime`, `TestThreeServersWithDifferentTimesMakeTransactions`, `TestServersThatAreBackFirstBackdateNoWrite`.
