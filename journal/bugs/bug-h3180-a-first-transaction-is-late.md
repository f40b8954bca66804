# H3180: a new union's first transaction could end as "unknown"

> **Current.** Fixed. It was never released.

**Found by** a test of the gateway, which failed once after [the union's time](../superseded/the-unions-time.md) came to run by timers.

**Cause.** A shard opened before its leader had heard most clocks, and kept that early time until its next tick. A client took a deadline from it.

**Fix.** A server that has kept no time orders no call until it has heard most clocks, or for ten seconds. A leader ticks as soon as the time has leapt.

**Test.** `TestAUnionsFirstTransactionIsNotDatedBeforeItsTimeIsKnown`.
