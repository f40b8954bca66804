# A1200: a fork went unproven once its losing side was set aside

> **Current.** Fixed.

A leader gave each follower another entry, and closed the epoch with one of them within 40 ms. The other entered the next epoch, and crashed before its next swap.
At a start it recalled only the leader's vouch for its head, in its present epoch, so nobody ever held the two vouches together. No answer was undone. One of twenty seeds of an existing scenario showed it.

A process that takes a seat afresh now shows its peers the leader's vouches for the last entries that it has set aside. It reaches them then, or it would have no seat.

**Test.** `TestAForkIsProvenFromEntriesThatWereSetAside`.
