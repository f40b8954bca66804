# L2008: with one slow clock, prompt repeats paid twice

> **Current.** Fixed.

**Found by** an independent, model-run test of size and the passing of time.

**How it showed.** After 25 hours' outage one member returned with its clock where it had stopped. Once it was replaced, repeats that were ten seconds old applied again.

**Cause.** A shard's clock is the earliest of three. Memos were stamped by it, and lapsed when it leapt.

**Fix.** Under rules 4 no step ages a memo by over a minute, and memos last ten minutes longer. That holds even if all three clocks were slow.
Under earlier rules members refuse calls with an idempotency key while one's clock is over a minute behind two others. The client's counts as one, which tells two slow members from a fast one.

**Cost.** Memos outlast an outage by its length. Under earlier rules such calls wait until the slow member is replaced or set right.

**Limit.** Shards now go by [the union's time](the-unions-time.md). So under earlier rules it remains if no majority of the firms is right, as with two slow firms of four or five (L3002). That looks like a few clocks that are fast, which must stop nothing.

**Tests.** `TestAMemoOutlastsALeapOfTheClock`, `TestARepeatAppliesOnceThoughTwoClocksWereADayBehind` and `TestARepeatAppliesOnceThoughAMembersClockWasADayBehind`.
