# H3545: rivals on two keys were refused

> **Partly superseded** by [one-way-to-wait.md](../one-way-to-wait.md): rules 5 have no reservations, and do not have this bug. What follows is about rules 4.

**Found by** an independent, model-run test of that fix.

**How it showed.** Through one gateway, 96 callers put eight pairs of keys. About 20 calls failed in 20 s, where none had.

**Cause,** by reading. Every retry waited at both its shards at once. A firm has six reservations on a shard, and rivals without one deadlock until their deadlines.

**Fix.** A transaction on up to three shards takes them in turn again, until it has given way.

**Cost.** Part of H3342 is back. And those that have given way to one wide transaction make others give way, so this bug may then show as before. We have no test of that.
The mend to try is for a shard to abort whoever would wait at once with no reservation. That takes new rules.

**Test.** `TestManyNarrowRivalsAreAllMade`.
