# A7: one firm's slow segments took all of a server's workers

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A rogue sent two answers, or three segments, that took many seconds to replay. The honest server could then not build its own answer to a challenge in time, and was suspected.

**The cause.** A small server has two workers, which took all jobs in their order.

**The fix.** Every job names its payer ([workers.go](../../internal/loop/workers.go)). A firm's jobs take at most half of the workers, and its answers wait in a queue of their own. One more worker does nothing but show the server's own log. The [bounds on a segment](bug-c1-evidence-takes-gigabytes.md) limit each job besides.

**Tests.** `TestBugSlowAnswerMakesAnHonestServerSuspected`, in which the rogue's jobs never end; loop `TestSlowJobsOfOneFirmHoldUpNoOtherAndThoseOfAllHoldUpNoDefence`. On real processes: `TestLongBugOneFirmsSegmentsKeepAnHonestServerFromAnswering`.

**The cost.** On up to five processors a server replays one segment of any one firm at a time, where it replayed two. It may use one more processor for its answers.
