# L642: old records below a gap were never offered as a base

> **Current.** Fixed.

**How it showed.** A server returns after the ledger that it lacks has been truncated, and takes a seat before it has filled. The other two disks are lost. `status` advised the base `empty`.

**Cause.** A copy with entries beyond a gap showed no receipt, because a lower base would have frozen it.

**Fix.** It shows the receipt of its old records. If an era begins with those, and it is that era's first server or is adopted, it sets the later entries aside. Any other such copy is frozen as before.

**Test.** `TestOldRecordsBelowAGapAreABase`.
