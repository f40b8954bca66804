# H1561: on nearly full machines, calls were refused after a firm froze

> **Current.** Fixed.

**Found by** [a measurement of refusals](../refusing-at-once.md).

**How it showed.** Hundreds to thousands of calls were refused just after a failover, though they had time to wait and the union could carry the load.

**Cause.** Changing epochs takes more than the machines have to spare, so for a second or two all shards fall behind. Those that had not been silent had no excuse, and their first refusal led to the rest.

**Fix.** [An overload is told by demand](../overload-is-demand.md).

**Test.** `TestNothingIsRefusedOnNearlyFullMachinesAfterAFirmFreezes`. Before, 1,895 of its 39,000 calls failed.
