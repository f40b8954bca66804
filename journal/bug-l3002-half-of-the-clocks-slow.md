# L3002: two slow firms of four or five let repeats pay twice

> **Current.** Open before rules 4. It is what remains of [L2008](bug-l2008-slow-clock-after-an-outage.md).

**Found by** an independent, model-run test of [the union's time](the-unions-time.md).

**How it shows.** Under rules 3, after 25 hours' outage, two servers and a gateway came back with stopped clocks. Payments were repeated within 30 s, once those were set right.
With four firms, 32 of 32 were paid twice. With five, of which one stayed down, 37 of 37 were. With right clocks, none of 64 was.

**Cause.** By our reading, no majority agrees on a time, so `wouldBackdateMemo` has only the members' and the client's clocks. Three of those four are slow. The memo is backdated, and lapses when the shard leaps.

**Fix.** Rules 4 let no leap age a memo. For earlier rules nothing was tried beyond L2008's guard: the case looks like a few fast clocks, which must stop nothing.

**Test.** `TestARepeatAppliesOnceThoughHalfOfTheClocksWereSlowUnderEarlierRules` is marked.
