# A3440: two signings at once signed rival amendments

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

**How it showed.** Two runs of `charter sign` with one key, on rival amendments of one number, were started together. Both succeeded in 7 and 5 of 60 tries, and the record of signings kept only one.

**Cause.** Each read the record, checked it and replaced it, with no lock. `propose` and `approve` share that code.

**Fix.** It holds a lock on the key's file meanwhile. Copies of a key on two machines still have a record each.

**Cost.** A key on a file system that has no locks signs no amendment.

**Test.** `TestOfRivalAmendmentsThatAreSignedAtOnceOnlyOneIs`.
