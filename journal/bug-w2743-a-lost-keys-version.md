# W2743: a key that a restore has lost whole counts its versions from 1 again

> **Current.** Open. The number must repeat while a new key begins at version 1, though [the guard could be refused](no-fix-arguments.md).

**Found by** an independent, model-run test of the operator's tools, at e2e232e6. It is a rest of W185.

**How it showed.** A key was created after the backup, lost, and created again. A guard on the lost version 1 then held for the new value.

**Cause.** Only a key that exists leaps.

**The attempt.** Absent keys were made to leap too. The marked test then passed, but a key that had never existed began at version 4294967297. Programs take version 1 to mean that a key is new, so that was undone.

**Why nothing else can work.** Take two runs with the same backup. In one the key is created afterwards, and in the other it is not. The restored disks, the charter and the next put are the same in both, so the version is too.
etcd's API demands 1 in the second (`TestANewKeyOnARestoredShardBeginsAtVersionOne`). A guard on that version is the same request in both as well, so refusing it would refuse every such guard for good.
The same repeat follows any delete, so a guard that must tell two lives of a key apart compares revisions.

**Test.** `TestNoVersionRepeatsOfAKeyThatARestoreHasLostWhole`, which is marked as expected to fail.
