# H2001: one wide transaction that was left unfinished stopped the union

> **Current.** Fixed.

**Found by** three independent, model-run tests: of a recorded load, of transactions and watches, and of overload.

**How it showed.** A gateway was killed during one transaction of 128 keys. Within two seconds every other call failed, and servers passed twice their `--memory-mib`. A restart began it again. A transaction that lapsed under load did the same with no fault.

**Cause.** Every prepared shard asked every other, at up to four servers, and repeated that whether or not it was answered. The repeats fed the backlog.

**Fix and cost.** See [the design](../ending-abandoned-transactions.md). It needs no new rules.

**Tests.** `TestTheCostOfEndingATransactionGrowsLinearlyWithItsShards`, `TestAWideTransactionEndsAtAboutTheCostOfItsPreparation` and `TestAServerBoundsItsErrandsThatAreUnderWay`.

By hand, we also wedged four firms at 13fd760d, and upgraded them in turn. The union served within six seconds of the last, and not before, since old servers keep up their storm. Each transaction that we read back was whole.
