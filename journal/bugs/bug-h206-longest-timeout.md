# H206: a call with the longest timeout failed at once

> **Current.** Fixed.

**How it showed.** A tester of the clients saw it by reading, and a test then showed it. A caller of the Go client who gave the largest `time.Duration`, to mean no limit, had the call end at its first tick.

**Cause and fix.** The deadline overflowed. A timeout now counts as a hundred years at most.

**Test.** `TestLargestTimeoutDoesNotEndACallAtOnce`. **Cost.** None.

**Attacked since.** By reading only. Both places that add a timeout to the clock bound it.
