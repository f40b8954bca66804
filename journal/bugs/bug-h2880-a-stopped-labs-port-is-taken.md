# H2880: another lab took a port of one that was only prepared

> **Current.**

**Found by** `TestEachHostStartsItsShare`, which failed once beside other tests.

**Cause.** A lab reserves its ports only while it runs, and others picked theirs at random among 27,000.

**Fix.** Labs take ports in turn, by a count in the user's cache. So a freed port is the last to be taken again.

**Test.** `TestThePortsOfAStoppedLabAreTakenLast`.
