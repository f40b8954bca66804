# W2249: `torn` counted whole transactions as torn

> **Current.** The count is fixed. Found by an independent, model-run test of the operator's tools.

After a lossless succession, 20 transactions that had deleted absent keys were counted as torn. They are now counted apart, as ones of which it cannot be told.

The exit status is still 1. A delete that found nothing and one that was lost both leave no version, and the charter does not say whether a recovery lost anything. A status of 0 would hide a real tear.

Test: `TestTransactionsOfWhichTornIsUnsureAreCountedApart`.
