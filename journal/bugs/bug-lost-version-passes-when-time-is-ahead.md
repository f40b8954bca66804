# With the union's time ahead, a guard on a lost version passed

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `lost-version-passes-when-time-is-ahead`.

**How it showed.** After a restore, a transaction that compared a lost `version` and the key's `create_revision` overwrote another's put.

**Cause.** [A compared `create_revision` excuses the restores before it](bug-l3522-a-key-that-is-created-again.md). A restore is dated by a wall clock, so with revisions ahead of that, an older key passed for a new one.

**Fix.** The client reads the key first, and adds to the restore's date as much as that read is ahead of its own wall clock.

**Cost.** One more read for such a guard on a restored shard. If the time has jumped since the restore, keys from in between are refused needlessly.

**Test.** `TestNoGuardHoldsOnALostVersionWhileTheTimeIsAhead`.
