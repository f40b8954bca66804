# A4100: the first false state root of an epoch

> **Current.** Fixed.

**Found by** a test of audits that failed once on a crowded machine, where the shard had changed its epoch.

**How it showed.** Two members signed a false result beside a stand-in. The audit found the receipt wrong, but gave no proof.

**Cause.** A proof replays from a state root that the accused has signed in the same epoch. If the false entry is itself a checkpoint, that root comes from an earlier receipt.
A copy kept only the first receipt for each checkpoint. For the first checkpoint of an epoch, the one before it was thus of the old epoch, and convicted nobody.
Colluders could choose that entry, and a stand-in only ever sits in a new epoch. The same receipts serve audits, spot checks and a server that catches up.

**Fix.** A copy keeps each epoch's first receipt until its ledger is truncated. That is one more row for each epoch. Members already wrote it, and used to remove it when the next receipt came.

**A wrong guess.** We first blamed checkpoints alone. With the lie forced onto a checkpoint in an unchanged epoch, the audit gave a proof in 6 runs of 6.

**What remains.** If an epoch's very first entry is a checkpoint, its members have signed no earlier root there. A false root in it convicts nobody, as [the verdict `none`](../../docs/audit/disputes.md) says.

**Test.** `TestAnAuditProvesThatTheFirstRootOfAnEpochIsFalse`, which fails under both its seeds without the fix.
