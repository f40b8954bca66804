# H2032: a successor's shard whose base was lost stopped with no advice

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** The one copy with a shard's base proved damaged. `status` said that nothing need be done, and `charter disks` printed an empty table.

**Cause.** Disks were ranked only after epoch 0, and only beside a member that was lost or away.

**Fix.** They are ranked whenever no member has the records. A `recover` is advised unless some disk has the successor's base, and only once the best has taken all that the others have.

**Tests.** `TestASuccessorsShardWhoseBaseIsLostIsRecovered` and `TestNothingIsAdvisedWhileASuccessorFills`.
