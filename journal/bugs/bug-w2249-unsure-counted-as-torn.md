# W2249: `torn` counted whole transactions as torn

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a lossless succession, 20 transactions that had deleted absent keys were counted as torn, and the command exited with 1.

**Cause.** A delete that found nothing and one that was lost both leave no version. Any recovery at all put every earlier one in doubt.

**Fix.** Those in doubt are counted apart. Only a recovery with a base raises the doubt, and not a successor's base whose origin says that it is whole.
It reaches from the last version that the base kept to the first one after it, so a slow drafter's clock no longer hides a tear either. Within that span the status is still 1, since it cannot be told.

**Tests.** `TestOnlyALossyRecoveryPutsADeleteInDoubt` and `TestTransactionsOfWhichTornIsUnsureAreCountedApart`.
