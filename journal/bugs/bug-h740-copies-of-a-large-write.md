# H740: copies of a large write made a slow shard slower

> **Current.** Fixed.

**How it showed.** Under the race detector on a busy machine, `TestToolsNginxRepeatsNoWrite` took 78 s, and its first put of 1 MiB got a 504. The test writes two such values, and the leader's file of batches had 38 MiB.

**Cause.** A call was overdue after 300 ms, whatever its size. Each probe then sends the value to all three members, and the leader orders every copy. A silent shard was sent 25 copies in 8.5 s.

**Fix.** A call has a second more for each MiB, which doubles as the rest does. That leaves at most 7 copies. Values under 8 KiB wait as before.

**Cost.** A put of 1 MiB that the leader ignores goes through the followers a second later.

**At the leader.** A copy of a put of 8 KiB or more, which an entry under way has decided, now gets that entry's answer, also through a follower (`TestALeaderOrdersOneCopyOfAWrite`). A transaction's copies are still ordered, as their results can differ. The 504 itself was not repeated, before the fix or after it.

**Test.** `TestASlowShardIsSentFewCopiesOfALargeValue`.
