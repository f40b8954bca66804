# `revert` brought back a lock that nothing would end

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `revert-revives-a-lock`.

**How it showed.** A lock was held at the good revision. The revert put its key back with no lease, and nobody could take the lock again.

**Cause.** Only the records of leases were skipped, and not the keys that had one.

**Fix.** Listings with values say `leased`, and a signed export has the lease in each value's salt. Such a key is left alone and named. JSON lines say `leased` too. Those that an earlier program has exported do not, so a revert to them can still do this.

**Cost.** One optional field in listings and in JSON lines. An earlier program refuses a line that has it.

**Test.** `TestRevertBringsBackNoKeyThatHadALease`.
