# H2442: before rules 4, a clock that was 3 s slow stopped writes with an idempotency key

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to transactions.

**Cause.** The guard of [L2008](bug-l2008-slow-clock-after-an-outage.md) refused at a lag of two seconds, to protect a memo that lasts a day.

**Fix.** It refuses at a minute.

**Cost.** Before rules 4 a slow clock can take that minute off a memo's life. Beyond it, the error still speaks of overload, since the protocol's refusal carries no reason.

**Test.** `TestAClockThatIsSecondsSlowStopsNoIdempotentWrite`.
