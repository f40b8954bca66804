# W3565: an empty disk counted as having used no later time

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of the fix to [W3300](bug-w3300-first-back-after-an-outage.md), which caused it.

**How it showed.** Three servers ran on alone for 30 s. The other five returned, two with slow clocks, and so did one of the three, on an empty disk. Puts got revisions 29 s too low.

**Cause.** A server with no record said the same as one with an early record.

**Fix.** It counts as unheard while two firms' clocks show an outage, and most are behind the kept time.

**Open.** Otherwise only most clocks keep the order. Counting it as unheard always would stop a founding, an upgrade of all at once, and a restart with three lost disks. That was not built.

**Test.** `TestAnEmptyDiskHidesNoOutageThatClocksShow`. `TestAnEmptyDiskHidesNoOutageBesideSlowClocks` is marked.
