# L2008: with one slow clock, prompt repeats paid twice

> **Current.** Fixed.

**Found by** an independent, model-run test of size and the passing of time.

**How it showed.** After 25 hours' outage one member returned with its clock where it had stopped. Once it was replaced, repeats that were ten seconds old applied again.

**Cause.** A shard's clock is the earliest of three. Memos were stamped by it, and lapsed when it leapt.

**Fix.** Under rules 4 no step ages a memo by over a minute, and memos last ten minutes longer. That holds even if all three clocks were slow.
Under earlier rules members refuse calls with an idempotency key while one's clock is over a minute behind two others. The client's counts as one, which tells two slow members from a fast one.

**Cost.** Memos outlast an outage by its length. Under earlier rules such calls wait until the slow member is replaced or set right.

**Since then** shards go by [the union's time](../superseded/the-unions-time.md), and [L3002](bug-l3002-half-of-the-clocks-slow.md) has the present guard, with its limit.

**Tests.** `TestAMemoOutlastsALeapOfTheClock`, `TestARepeatAppliesOnceThoughTwoClocksWereADayBehind` and `TestARepeatAppliesOnceThoughAMembersClockWasADayBehind`.
