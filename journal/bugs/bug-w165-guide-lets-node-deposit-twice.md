# W165: used as the guide advised, Node's client deposited twice

> **Current.** Fixed in the guide, which was wrong.

**How it showed.** Found by a tester of the clients, on real processes. `stm()` added one to a counter while a gateway was killed every 3 s. No call threw, and the counters ended up to five too high.

**Cause.** The guide said to give each write a condition, *or* to turn the library's retries off. But the library repeats a call whose connection breaks. The repeat's condition fails, since the first try has applied, and `stm()` runs the transaction again.
Each of the three calls is answered rightly. etcd's API has no number by which a gateway could know a repeat.

**Fix.** [The guide](../../docs/use/calling.md#retries) demands that those retries be off, and says what a failed condition means after any retry. With them off, every surplus in the tester's run was a call that had thrown.

**Test.** `TestGuideDemandsThatNodesRetriesBeOff` holds only the guide's words. No test in CI breaks such a connection.
