# H805: two followers did not close their rogue leader's epoch

> **Current.** Fixed.

Of the simulator's seeds 1 to 20,000 at 470b0e01, only 18417 broke a promise. A rogue leader offered entries whose time was an hour ahead, just while one follower's clock was two hours ahead.
That follower vouched, and so owed them to every base. The other would not take them for an hour, and the shard stood still. No write was lost, and no answer was wrong.

Taking them would have put the shard's clock an hour ahead for good, and transactions would have spread that. Holding a time against the other follower's clock alone would let a rogue follower
stop an honest one from vouching. So a follower now leaves an entry that is over 2 s ahead of some other server's clock, unless two others bear it out.

**Test.** `TestAFollowerWhoseClockIsAheadTakesNoSuchTimeFromARogue`. It replaces a test of that seed, whose story any change shifted.

Members now go by [the union's time](../superseded/the-unions-time.md) and not by their wall clocks, so the guard against those is deleted. Its test stays.
