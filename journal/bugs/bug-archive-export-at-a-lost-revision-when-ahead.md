# With the union's time ahead, an archive was exported at a lost revision

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `archive-export-at-a-lost-revision-when-ahead`.

**How it showed.** Archives that were begun after a restore gave the older value at the revision of a lost put, with status 0.

**Cause.** [The earlier mend](bug-archive-export-at-a-lost-revision.md) took the era to have begun no later than its `recover` would have lapsed. That is a wall clock's time, and revisions were beyond it.

**Fix.** That bound is gone. An era counts from the first of its entries that the archives have.

**Cost.** Archives that begin long after a restore refuse every revision before their first entry.

**Test.** `TestNoArchiveIsExportedAtALostRevisionWhileTheTimeIsAhead`.
