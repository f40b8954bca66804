# A councillor whose timer ran fast behind a cut does not count again

> **Current.** Open.

**Found by** reasoning, while [a like stall](../slow-machines.md#two-stalls-of-the-council) was mended.

**How it shows.** Its timer runs at twice the rate for a minute, while it hears no colleague. Fifteen seconds after both faults have ended, it and four others of eight give no time.

**Cause.** Its promised number is ahead, and it may not go back.

**Fix.** To let it forget its number was rejected. Readers keep its old promise, so it would become a faulty councillor.

**Test.** `TestACouncillorWhoseTimerRanFastWhileCutOffSoonCountsAgain` is marked.
