# The repeat of an etcd Txn with a lease was denied, though it had applied

> **Current.**

An independent, model-run test found it, by the script `leased-repeat-is-denied`.

**How it showed.** A Txn created a record with a lease. Its firm lost the rights to the record, and the repeat got `PERMISSION_DENIED`, which means "no effect".

**Cause.** The gateway makes a Txn with a lease or a range in steps. A denial of one step, such as the read of the compared keys, was passed on with no [look at the record](bug-paid-batch-repeat-is-denied.md).

**Mend.** Every denial of such a Txn now goes through that same look, for the Txn without its leases and ranges. It is sent barred, so it can write nothing.
The denial stands if the Txn has no record, if its firm was never allowed to send it, or if the record is seen to be absent. Otherwise the outcome is unknown. This needs no new rules.

**Cost.** One or two more round trips for such a denial. A firm that has lost all rights to a record hears "unknown" of a new Txn too, and so of an etcd lock.
A Txn whose `else` gets a range that its firm may never read hears "unknown" while its record exists.

**Test.** `TestTheRepeatOfALeasedTxnIsNotDeniedOnceItsRightsAreGone`.
