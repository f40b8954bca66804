# H2821: a copy that had run into the new era was frozen as stale

> **Current.** Fixed.

**Found by** seed 10684 of the simulator under the newest rules, at 7e92b369.

**How it showed.** After a `recover` that lost nothing, a home server's copy stayed frozen, and the shard never came home.

**Cause.** The copy had replayed the ledger up to a receipt of the new era, at entry 45, and the rest was truncated. It counted as kept only from the present epoch's base, which was entry 46.

**Fix.** Any receipt of the present era that its own ledger leads to is proof, unless the copy has an earlier era's receipt beyond that. It costs nothing.

**Test.** `TestACopyThatHasRunIntoTheNewEraIsNotFrozen`. Without the fix 11 of its 20 seeds fail.
