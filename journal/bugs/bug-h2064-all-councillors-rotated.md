# H2064: rotating all councillors' keys together left no council

> **Current.** Fixed. Found by an independent, model-run test of amendments, upgrades and imports.

**How it showed.** One amendment gave every councillor a new key at its old address, and the firms switched at the same moment. All ran, and none voted.

**Cause.** The table of epochs is only in the old directories, and a new councillor waits for an old one to hand it on.

**Fix.** Councillors refuse to propose an amendment that takes the address of every one of them, and the commands refuse it before they sign. A succession may still do so, since it needs no table.
[A second check](bug-h2062-payments-need-the-new-council.md) demands that a quorum stays and answers.

**Cost.** To replace all at once, at least one needs a new address, and its old self must run until the others have caught up.

**Tests.** `TestACouncilOutlivesTheRotationOfAllItsKeysInPlace` and `TestLongAllCouncillorsAreReplacedAtOnce`.
