# H3447: a restore outlasts its hour

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

**How it showed.** A restore was published 20 s before its hour ended, and began some 36 s after it. The manual said that it would have lapsed.

**Cause.** Under rules 4 the wait for leases does not use up that hour, on purpose: with a long lease no restore could begin otherwise. The manual did not say so.
Nor did `torn` know it. Until a shard's next write, it took a delete from that last lease for one that cannot have been lost.

**Fix.** Both now count the lease. Servers act as before, so the tester's script, which demands the plain hour, still fails.

**Test.** `TestARestoreMayHaveLostWritesUntilItsLeasesEnded`.
