# A read at a get's header revision misses an acknowledged put

> **Current.** Fixed, while the councillors tell the time.

**Found by** an independent, model-run test on real processes. Its script is `header-revision-misses-a-put`.

**How it showed.** A key is put. A get on another shard then had a header up to 1.4 s older, and 37 of 40 reads at that revision missed the put. The get's own value was fresh.

**Cause.** A direct read is true only at its shard's clock, which may lag by up to `mostLag`. The get in a failed swap had the same fault.

**Fix.** [Gets are dated](../dated-gets.md). The script now has 0 of 40.

**Tests.** `TestAGetsHeaderHasEveryAnsweredPut`, and `TestEtcdClient` on a real union.
