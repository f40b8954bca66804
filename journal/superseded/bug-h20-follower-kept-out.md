# H20: a leader kept a follower out for ever

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: After a take-over, neither follower votes for the old leader for half a minute.

**How it showed.** Found by the review of fc58454. A rogue leader sent one follower nothing. Whenever the other took over, the rogue stood again at once and won. New writes had one honest copy, and nobody was suspected. Seed 1003156 of the simulator showed it too.

**Cause.** One election in 35 s was too few to count as a nuisance. The watch also began again with each term, and with each entry that the follower committed.

**Fix.** The follower that takes over gives the old leader no vote for 30 s. Nor does the one that was left out, which sees that for itself from its two replays. The watch goes on across terms, and a trickle
of entries puts it off for 30 s at most. The bar ends if the shard has no leader for 5 s, if the peer is handed the lead, or if it wins all the same.

**What was tried.** To ignore the old leader is too much, since a rogue follower can pretend to be left out. Even the bar had to end when its peer leads again: otherwise that rogue had each honest replica pass over the other.

**Tests.** `TestBugLeaderThatLeavesAFollowerOutTakesTheLeadStraightBack`, `TestLeaderCannotKeepAFollowerOut`, `TestATrickleOfEntriesDoesNotHideThatAFollowerIsLeftOut`.

**Cost.** If the new leader fails within that half minute, and the third replica cannot win, the election takes 5 s longer.
