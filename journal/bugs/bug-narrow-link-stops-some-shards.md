# A narrow link to some servers stopped the shards that lie wholly behind it

> **Current.** Fixed, but those shards get only a part of the link.

**Found by** our own runs on real processes, while we mended [the collapse behind a full link](bug-narrow-gateway-collapses.md).

**How it showed.** A gateway reached three of 16 servers by one link of 700 kB/s, and was offered 3,000 puts a second. The shards that have just those three as members got 348 of them, and served 6 to 28.

**Causes.** The other shards' quick answers earned an overdraft, with which the slow shards sent seconds of calls beyond their windows. And the other shards' detours each sent a copy over that link, which no window counted.

**Fix.** [A shard that alone is late gets no overdraft, and a slow link is bypassed](../whose-lateness.md). At half that size, the shards serve 30 to 53 puts a second of 179, against 19 at ead48d02. They leave 0 to 12 in doubt, against 181.

**What failed.** [Halving a window at each answer to an expired call](../one-bound-halving.patch) served none.

**Left.** Whenever the link drains, its servers win a race, and the other shards come back to it.

**Tests.** `TestAShardWhollyBehindANarrowLinkIsServed`, `TestAShardThatAloneIsLateGetsNoOverdraft`, `TestALeaderIsBypassedInAllItsShardsAndSentFewCopies`. `TestFollowersCannotKeepCallsFromABypassedLeader` guards the bypass.
