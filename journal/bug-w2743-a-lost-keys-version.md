# W2743: a key that a restore has lost whole counts its versions from 1 again

> **Current.** Open.

**Found by** an independent, model-run test of the operator's tools, at e2e232e6. It is a rest of W185.

**How it showed.** A key was created after the backup, lost, and created again. A guard on the lost version 1 then held for the new value.

**Cause.** Only a key that exists leaps.

**Fix.** None was built. The shard cannot know which keys it has lost, so every new key would have to leap, for good. Programs take version 1 to mean that a key is new, and would then be wrong on every restored shard.
The same repeat follows any delete, so a guard that must tell two lives of a key apart compares revisions.

**Test.** `TestNoVersionRepeatsOfAKeyThatARestoreHasLostWhole`, which is marked as expected to fail.
