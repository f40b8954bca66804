# H3303: a leap of the clock forgot a live session

> **Current.** Fixed. Found by an independent, model-run test of the fix to [K18](bug-k18-no-quotas.md), which caused it.

**How it showed.** A gateway wrote once while it was an hour fast. All servers' clocks were then 400 hours ahead for a moment. With every clock right again, its puts got 504.

**Cause.** The shard took the leap for a week of idleness. It forgot the session, and refused that client's writes up to a time which was still to come.

**Fix.** No step of the clock counts as more than an hour of idleness.

**Cost.** An outage delays the forgetting by its length.

**Test.** `TestALeapOfTheClockMakesNoSessionIdle`.
