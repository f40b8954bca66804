# W2253: a series of imports went on over changes that a restore had undone

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One shard was restored from before changes 1. Changes 3 were then taken, with 10 records of 20 stale, and changes 1 were refused.

**Cause.** The bookmark lay in another shard, and knew nothing of recoveries.

**Fix.** It notes how many recoveries with a base the charter had. After another, changes are refused until a full export has begun the series again.

**Cost.** The whole series must be imported again, even if that recovery lost nothing. Records pass through their old values meanwhile.

**Test.** `TestARestoreMakesASeriesBeginAgain`.
