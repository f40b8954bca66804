# C2006: a late repeat crashed the gateway

> **Current.**

**Found by** an independent, model-run test of clients and connectors, at 13fd760d.

**How it showed.** A payment that compares a value was repeated after the history window. Each gateway that got it crashed, and a Go program was told "no effect".

**Cause.** The repeat could not read the values that its first copy had compared. As that try only reads, this was passed on as `ErrCompacted`, a refusal, for which the gateway had no counter.

**Fix.** A try with an idempotency key is never refused for that: see [W2007](bug-w2007-refused-leaves-a-memo.md). A key that has not changed since is read as it is now, unless its shard has been recovered, so such a repeat gets its first outcome. The gateway's counters follow from its list of outcomes, and a panic fails only its own call.

**What is left.** Under rules 1 to 3, if a compared key has changed and its old value has expired, the repeat is "unknown". That is [H621](bug-h621-repeat-without-its-record.md).

**Tests.** `TestALateRepeatOfAComparedValueIsNeverRefused`, `TestEveryOutcomeHasItsCountersAndStatuses`, `TestAPanicFailsOnlyItsCall`.
