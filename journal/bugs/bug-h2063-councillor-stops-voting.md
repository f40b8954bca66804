# H2063: after a moment of a full disk, a councillor never voted again

> **Current.**

**Found by** an independent, model-run test of storage, at 13fd760d.

**How it showed.** The council stalled, while `status` counted a quorum.

**Cause.** The buffer of the library's write-ahead log keeps an error for ever, and the library only logs it.

**Fix.** Any error of the operating system that the library logs ends the process, whatever its words. It has no network of its own, so all are the disk's. The cost is a restart.

**Test.** `TestAFailureOfTheWriteAheadLogEndsTheLog`.
