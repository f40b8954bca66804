# L3002: two slow firms of four or five let repeats pay twice

> **Current.** Fixed, by a refusal before rules 4. It was what remained of [L2008](bug-l2008-slow-clock-after-an-outage.md).

**Found by** an independent, model-run test of [the union's time](../superseded/the-unions-time.md).

**How it shows.** Under rules 3, after 25 hours' outage, two servers and a gateway came back with stopped clocks. Payments were repeated within 30 s, once those were set right.
With four firms, 32 of 32 were paid twice. With five, of which one stayed down, 37 of 37 were. With right clocks, none of 64 was.

**Cause.** No majority agreed on a time, so the guard had only the members' and the client's clocks. Three of those four were slow. The memo was backdated, and lapsed when the shard leapt.

**Fix.** Rules 4 let no leap age a memo. Under earlier rules a server that has started *doubts* [the union's time](../superseded/the-unions-time.md) while two firms' clocks are over a minute ahead of it, until it has once heard most clocks not to be.
From then on its timer shows that there was no outage, so clocks that become fast stop nothing. While it doubts, it refuses writes with an idempotency key. It refuses all writes if its shard's three clocks are so far ahead, since their versions would expire early.

**Cost.** Before rules 4, such calls are refused after a restart while half of the firms are down or wrong. The error speaks of overload.

**What no server can see.** If most clocks, or all but one that are heard, are slow together with the client's, everything looks as if there had been no outage.

**Test.** `TestARepeatAppliesOnceThoughHalfOfTheClocksWereSlowUnderEarlierRules`.
