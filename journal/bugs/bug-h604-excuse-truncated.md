# H604: two followers could not leave a fork behind after a long cut

> **Current.** Fixed.

**How it showed.** The leader forks and falls silent, and the followers cannot close for longer than the retention. When they met again, the shard stayed down.

**Cause.** One follower gives way only for the other's two vouches, which are in that server's log. The log was truncated by age alone.

**Fix.** The log keeps the rows of the entries that have no receipt yet.

**Test.** `TestLongAForkIsLeftBehindAfterALongCut`.
