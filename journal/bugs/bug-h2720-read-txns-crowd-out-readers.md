# H2720: one caller's Txns of only gets took every place for readings

> **Current.** Fixed.

**Found by** an independent, model-run test of clients. It came of the fix of K4.

**How it showed.** Beside 1,200 such Txns, another caller's ranges got 503, and its repeats 504.

**Cause.** Each waited for all shards' clocks as a reading. A client has 1,024 places for those, which are meant for pages.

**Fix.** They take no place. They hold no page, and their caller's share bounds them like any call.

**Test.** `TestTheFirstReadsOfManySTMsLeaveRoomForAListing`.
