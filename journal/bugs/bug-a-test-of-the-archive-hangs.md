# A test of the archive hung now and then

> **Current.** Fixed.

**Found by** a run of `.ci/run`, in which `TestACopyIsNeededUntilTheArchiveHasItsEntries` never ended.

**Cause.** The test stands in for storage that hangs by holding up the writer's clock. The writer also read that clock under the lock of its status. If the hold began just then, the test waited for that lock, and so never let go. A real clock does not block, so no server was affected.

**Fix.** The writer reads its clock before it takes the lock.
