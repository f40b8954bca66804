# W1202: with true clocks, a shard's revision lagged an earlier write elsewhere

> **Current.** Fixed, for pings that are up to 80 ms late.

A leader goes by the earliest of three clocks, and knew the others' only from their last pings. On crowded cores a ping waits for longer than a write takes. In 6 of 1,811 tries, STM's first read then had a revision
below that of a put which another shard had acknowledged, and its next read missed that put. Its commit would have noticed, but its function saw the old state. That should take wrong clocks.

A ping that is behind its predecessors now counts as late, by up to 80 ms, which is within what a follower allows if its clock was really set back. A longer wait still acts as a wrong clock does.
We did not repeat the count.

**Test.** `TestALatePingDoesNotSetAClockBack`.
