# H2017: closing a client left a transaction's caller waiting

> **Current.**

**Found by** an independent, model-run review of the code, at 13fd760d.

**How it showed.** In a scripted union, `done` was never called for a transaction that waited for a shard's clock.

**Cause.** Closing ends every call, and between two ticks such a transaction has none.

**Fix.** Closing first gives each paused step its next call. It costs nothing.

**Test.** `TestClosingEndsATransactionThatWaitsForAShardsClock`.
