# H2016: one shard's clock in the future stops transactions

> **Current.** Fixed. Rules 5 also mend the second after a leap, by [a shard's age](../expiry-by-age.md) (`TestAPaymentJustAfterALeapIsMade`). H3004, in which the fast clocks were most of the timekeepers, is fixed.

**Found by** an independent, model-run test of other stores' public reports.

**How it shows.** A shard's three members run eight hours fast for three seconds. From then on listings and transactions fail, and `status` shows no fault.

**Cause.** A shard's clock never goes back. Fresh revisions and deadlines follow the highest shard, and `status` compares only servers' clocks.

**Fix.** All shards go by [the union's time](../superseded/the-unions-time.md). If most clocks take that ahead, it runs on from there, and so do payments. Under rules 4 nothing expires by it.

A client that had not heard of the leap then gave its next transaction a deadline that was long past, of which a shard can only say that it may have forgotten it. Now it first reads one shard's clock, if it has heard none for a second.

**Cost.** A transaction of an idle client takes one more round, with no sync. One that is under way during a leap, or begins within a second of it, can still be "unknown", as in an outage.

**Tests.** `TestTheFirstPaymentAfterALeapIsMade`, `TestPaymentsGoOnOnceClocksThatRanAheadAreRight`, `TestPaymentsGoOnOnceMostClocksAreSetBack`.
