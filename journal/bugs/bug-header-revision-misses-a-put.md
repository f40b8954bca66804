# A read at a get's header revision misses an acknowledged put

> **Current.** Open.

**Found by** an independent, model-run test on real processes. Its script is `header-revision-misses-a-put`.

**How it shows.** A key is put. A get on another shard then has a header up to 1.4 s older, and 37 of 40 reads at that revision missed the put. The get's own value is fresh.

**Cause.** A direct read is true at its shard's clock, which may lag by up to `mostLag`. A later header would claim that no write lands on that shard in between, and no member has promised that.

**Why it is open.** Each get would have to wait for its shard to date an entry, as an ordered one does. No mend was tried. A snapshot's revision is always fresh.

**Test.** `TestAGetsHeaderHasEveryAnsweredPut` is marked.
