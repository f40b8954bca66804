# H2900: two members that keep pausing kept the shards that they shared

> **Current.**

**Found by** an independent, model-run test of [H1287's fix](bug-h1287-two-slow-firms.md).

**How it shows.** Two servers of eight were stopped for 300 ms in every 400. After a minute they still led the eight shards that they share. Writes' p99 was 330 to 620 ms, against 26. No call failed.

**Cause,** by reading. A server takes no wait across its own pause as evidence, so neither complains of the other. Only the third member complains, and one firm's word must not unseat two others.

**Fix.** A follower that sees that it keeps pausing, and of which the other follower has complained for 4 s, complains of the leader. Both its pairs have then failed, so it is replaced.
Its stand-in and the third member then replace the leader. In the same test no seat was left after a minute, and the p99 was 15 ms.

**Rejected.** Either half alone. On a machine that is merely full all servers pause, and a rogue can complain of anyone.

**The limit.** If all three members keep pausing, none can judge, and the shard stays slow.

**Test.** `TestTwoMembersThatKeepPausingAreReplaced`.
