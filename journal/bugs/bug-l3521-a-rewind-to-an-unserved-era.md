# L3521: a successor went back to the base of a restore that had never served

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, at 7eda3a7b. It came with the fix of [L1521](bug-l1521-given-up-writes-return.md) for successors.

**How it showed.** Backups were taken while an era was held back. A successor from those began at that era's base, and lacked 224 of 234 puts which one of them had.

**Cause.** An era counted as used unless a member's own disk showed otherwise.

**Fix.** It now takes a receipt of the era, or an epoch after its first, and no later restore in the charter. In doubt writes return, with a warning, and none is lost.

**Test.** `TestASuccessorRewindsOnlyToAnEraThatHasServedAndStands`.

**Cost: L3603, open.** A later restore counts even if its members have voided it, so given-up writes then return, with that warning. An independent, model-run test found it too late for a mend to be tried. `TestASuccessorRevivesNothingAfterAVoidedRestore` is marked.
