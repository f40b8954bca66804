# H2016: one shard's clock in the future stops transactions

> **Current.** Open.

**Found by** an independent, model-run test of other stores' public reports.

**How it shows.** A shard's three members run eight hours fast for three seconds. From then on listings and transactions fail, and `status` shows no fault.

**Cause.** A shard's clock never goes back. Fresh revisions and deadlines follow the highest shard, and `status` compares only servers' clocks.

**Test.** `TestPaymentsGoOnOnceClocksThatRanAheadAreRight`.
