# W2743: a key that a restore has lost whole counts its versions from 1 again

> **Current.** Fixed: the guard is refused. The number itself must repeat while a new key begins at version 1.

**Found by** an independent, model-run test of the operator's tools, at e2e232e6. It is a rest of W185.

**How it showed.** A key was created after the backup, lost, and created again. A guard on the lost version 1 then held for the new value.

**Cause.** Only a key that exists leaps.

**The first attempt.** Absent keys were made to leap too. The marked test then passed, but a key that had never existed began at version 4294967297. Programs take version 1 to mean that a key is new, so that was undone.

**Why the number must repeat.** Take two runs with the same backup. In one the key is created afterwards, and in the other it is not. The restored disks, the charter and the next put are the same in both, so the version is too.
etcd's API demands 1 in the second (`TestANewKeyOnARestoredShardBeginsAtVersionOne`).

**Fix.** On a shard with a lossy restore, a transaction that asks whether a version is the same reads its keys first, as one that compares values does (`internal/comparing/lives.go`).
It is refused as invalid if the version matches or is compared with a bound, and the key was created since the first such restore. Keys that were kept, versions that have leapt, and guards that also compare a revision work as before.

**Cost.** For good, a bare guard on the version of any newer key of that shard is refused, since each may have had a lost life. Other such guards take a further read. A `recover` that was never used counts too, [once a later one has been](bug-h3523-a-voided-restore-refuses-guards.md).

**Tests.** `TestNoGuardHoldsOnTheVersionOfAKeyThatARestoreHasLostWhole`, `TestVersionsOfAKeyThatARestoreHasKeptAreStillCompared` and `TestAGuardOnANewKeyNamesARevisionInEverySuccessor`.
