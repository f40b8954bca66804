# L2009: after a pause, writes were backdated

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of size and the passing of time.

**How it showed.** A leader and a follower were paused. Puts just after that got revisions from before the pause, and their idempotency keys lapsed that much sooner.

**Cause.** The leader woke to a ping from before the pause. It put at most a time-out down to lateness, and took the rest for a slow clock.

**Fix.** A ping that is further behind is believed only once such pings have kept coming for a time-out. To count all of it as lateness would hide a machine whose clocks really stood still.
[L2008's mend](../bugs/bug-l2008-slow-clock-after-an-outage.md) keeps the memos in either case.

**Cost.** Such a machine's clock is noticed half a second later.

**Test.** `TestAPingThatHasWaitedThroughAPauseIsNoSlowClock`.
