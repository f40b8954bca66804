# H3581: a rolling restart of servers that all drain stops writes

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of the last fixes.

**How it shows.** One amendment replaced all four servers. They were restarted in turn, and no put succeeded until the new ones started.

**Cause,** by reading. Only a timekeeper's word makes a server sure.

**Test.** `TestServersThatAllDrainAreSureAfterARollingRestart` is marked.
