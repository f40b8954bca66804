# W3380: a leader that had stayed up fell back to its followers' time

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of the first fix to [W3300](bug-w3300-first-back-after-an-outage.md).

**How it showed.** A shard's two followers, one with a slow clock, crashed 20 s before the other five servers, and started first. Puts got revisions 15 s below an earlier one, and a watch missed them.

**Cause.** Only a server that had restarted doubted its time. The leader agreed to the third-latest that it heard, which was that of its followers' crash.

**Fix.** That of W3300: a server that is sure of the time keeps it while the unheard may be serving, and takes no write beside a member that lacks it.

**Tests.** `TestServersThatAreBackFirstBackdateNoWrite`, `TestNoOutageReordersWrites`.
