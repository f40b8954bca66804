# H20b: a refill without end kept a follower out

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A snapshot to fetch excuses the leader only for a while, and a slow sender is given up for the other.

**How it showed.** A rogue leader offered one follower a snapshot, supplied none of it, and made no newer offer. The other follower had dropped those values. It never took over, so new writes had one honest copy for good.
A rogue follower could do as much under an honest leader: once it was asked for a part, it answered every request just in time, with one value.

**Cause.** Both watches on a follower that is left out took any offer for a refill under way. And only silence made a replica turn to the other sender.

**Fix.** The time with an offer is counted apart. After a minute of it the other follower takes over, and again whenever it has doubled. That goes by no property of the offer, so it also covers offers that come too fast to be fetched,
and strides that come one at a time. A sender that falls 10 s behind 1 MiB a second counts as one that has stalled.

**Tests.** `TestLeaderCannotKeepAFollowerOutByAnOfferThatIsOutOfDate`, `TestSupplierCannotDragARefillOut`, and for the cost `TestALongRefillCostsFewElections`.

**Cost.** An honest refill that takes over a minute now brings a few elections, which lose nothing that was fetched. Over a slow link it changes its sender now and then.
