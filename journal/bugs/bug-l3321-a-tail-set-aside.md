# L3321: a surviving stand-in cost a replaced member its last writes

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, at 44c6b131. It is a rest of [L641](bug-l641-base-behind-the-disks.md).

**How it showed.** A restore from a replaced member's disk lost 191 of 552 writes if a later stand-in's disk was left too, and none if that was wiped.

**Cause.** The member took the stand-in's receipt, which set its tail aside, and then asked for the trail out of the wrong epoch.

**Fix.** It asks by the receipt whose records it has, and takes back the entries that the trail proves final.
A backup lost its tail in the same way to a newer one that then died. It now keeps what it has vouched for in that receipt's own epoch.

**Limit.** The vouches for that tail are then only in memory. After a restart, the server must be started on the backup afresh.

**Tests.** `TestAStandInsReceiptCostsAReplacedMemberNoWrite` and `TestAReceiptWithNoLedgerCostsABackupNoWrite`.
