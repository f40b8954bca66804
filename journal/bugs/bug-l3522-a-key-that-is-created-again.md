# L3522: a guard held on a lost version, if the backup had the key's creation as prepared

> **Current.** Fixed: the guard is refused.

**Found by** an independent, model-run test of the fixes to restores, at b0a7636f. It is a rest of [W2743](bug-w2743-a-lost-keys-version.md).

**How it showed.** After one restore under load, a guard on a lost version overwrote a confirmed put, on 3 keys of 58.

**Cause.** The transaction committed again, with its old revision. The key was not at the base, so it did not leap, and by its `create_revision` it passed for one that was kept.

**Fix.** The client goes by the key's last revision: one that was put since a restore, and has not leapt, is in doubt. A compared `create_revision` excuses only the restores before it.

**Cost.** A guard on such a key must compare `mod_revision`.

**Test.** `TestNoGuardHoldsOnTheLostVersionOfAKeyThatIsCreatedAgain`.
