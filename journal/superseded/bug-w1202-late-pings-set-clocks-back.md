# W1202: with true clocks, a shard's revision lagged an earlier write elsewhere

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

A leader goes by the earliest of three clocks, and knew the others' only from their last pings. On crowded cores a ping waits for longer than a write takes. In 6 of 1,811 tries, STM's first read then had a revision
below that of a put which another shard had acknowledged, and its next read missed that put. Its commit would have noticed, but its function saw the old state. That should take wrong clocks.

A ping that is behind its predecessors now counts as late, by up to 80 ms, which is within what a follower allows if its clock was really set back. A longer wait still acted as a wrong clock (W1420).
A ping now also shows whether its clock has been set, so a wait of up to a time-out counts as late (`TestAReadFollowsAPutThoughPingsAreVeryLate`). After that the server is silent, and is replaced.
The price: a machine that was frozen with both its clocks is taken to be later than it is, delays its vouches, and loses its seats until its clock is put right.

It was counted again in a lab's union on two crowded cores. Four callers each put a new key by HTTP, and then read another in a transaction, for 15 s.
The read had the lower revision in 17 of 1,543 and 23 of 943 tries at 02c7db55, and in 0 of 1,117 and 0 of 1,455 at 58aba20a.

**Test.** `TestALatePingDoesNotSetAClockBack`, `TestAReadFollowsAPutOnAnotherShardThoughPingsAreLate`.
