# After two restores, one shard commits a payment that another has aborted

> **Current.** Fixed under rules 6.

**Found by** the property test `TestNoRecoveriesMakeTwoLedgersDisagree`, on a new draw. The same draw fails at ead48d02.

**How it showed.** The deciding shard commits, and a restore loses that. The other two resign, and abort. A second restore then sets one of them back to when it had only prepared. Somebody brings it the receipt of the lost commit, and it commits.

**Cause.** A shard that has resigned believes no commit that a recovery may have undone. But a restore can lose the resignation too.

**Fix.** Nor does a shard that prepared in an earlier era of its own. It waits for what the other shard has said since then.

The first fix waited for a word of that shard's newest era. But a `recover` can be void, so that its era never begins, and the keys then stayed locked for good. `sim --seed 29 --payments --readers` showed that.

**Cost.** None without two recoveries. The results of rules 5 cannot change, so there the payment can still be torn, as after any restore that loses writes.

**Tests.** `TestARestoredShardBelievesNoCommitThatARecoveryMayHaveUndone` and `TestARestoredShardBelievesALaterCommitBesideAVoidRecovery`.
