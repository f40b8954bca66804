# A rogue without the time stalled a shard for ten seconds

> **Current.** Open. It has no marked test, as it does not repeat at will.

**Found by** `TestLongRogues/freeze-clock`, beside 31 other unions on one disk. It failed in both such runs, and in none of fifteen with few others. The cause below is that of the first.

**How it showed.** Nine calls of 2,223 ran out of their 10 s. In the other runs the longest call took 4.4 to 5.1 s.

**Cause,** by the servers' logs. The rogue came home as leader, and lost the lead after 4 s. It stayed on as a follower, and was complained of after 1.3 s more. The next epoch then took another 4 s.
That last wait is as long as the one after which members [settle a change in pairs](../waits-for-a-peer.md), so the two honest members probably chose different line-ups. That was not traced, and no mend was tried.
