# H3223: a union's first transaction could be left in doubt

> **Current.** Fixed.

**Found by** one failure of `TestALateRepeatOfAComparedValueIsNeverRefused`, whose first transaction got 504.

**Cause.** A shard has no time until its members have heard each other's clocks. The client set its deadline by such a shard, and so a year in the past. Fifty further runs did not repeat the failure, so this cause is from reading, and from the test below.

**Fix.** The client goes by its own clock until some shard has had a time.

**Test.** `TestTheFirstTransactionOfAUnionIsNotBackdated`.
