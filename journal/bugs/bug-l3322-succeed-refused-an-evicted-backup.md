# L3322: `charter succeed` refused an evicted server's backup

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores. It is a rest of [L3144](bug-l3144-a-retired-servers-backup.md).

**How it showed.** Neither remedy that the command printed was allowed, and 44 of 44 records were lost.

**Cause.** It looked for an heir only among the later keys of that name.

**Fix.** Any server of that firm will do, and the command says to add one if there is none.

**Test.** `TestASuccessorBeginsFromAnEvictedServersBackup`.
