# H2900: two members that keep pausing keep the shards that they share

> **Current.** Open.

**Found by** an independent, model-run test of [H1287's fix](bug-h1287-two-slow-firms.md).

**How it shows.** Two servers of eight were stopped for 300 ms in every 400. After a minute they still led the eight shards that they share. Writes' p99 was 330 to 620 ms, against 26. No call failed.

**Cause,** by reading. A server takes no wait across its own pause as evidence, so neither complains of the other. Only the third member complains, and one firm's word must not unseat two others.

**Not tried.** A server that keeps pausing could give up its own seats. On a machine that is merely full, all would.

**Test.** `TestTwoMembersThatKeepPausingAreReplaced` is expected to fail.
