# H2016: one shard's clock in the future stops transactions

> **Current.** Fixed, unless most firms' clocks run ahead.

**Found by** an independent, model-run test of other stores' public reports.

**How it shows.** A shard's three members run eight hours fast for three seconds. From then on listings and transactions fail, and `status` shows no fault.

**Cause.** A shard's clock never goes back. Fresh revisions and deadlines follow the highest shard, and `status` compares only servers' clocks.

**Fix.** All shards go by [the union's time](the-unions-time.md).

**Left.** If that itself has run ahead, revisions cannot go back, and it shows as before. A time that never falls would keep a union ahead for good after one mistake, and was not tried.

**Tests.** `TestPaymentsGoOnOnceClocksThatRanAheadAreRight`. `TestPaymentsGoOnOnceMostClocksAreSetBack` is marked.
