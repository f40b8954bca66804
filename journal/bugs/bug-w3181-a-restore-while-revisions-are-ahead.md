# W3181: a restore while revisions were ahead hid its losses

> **Current.** Fixed.

**Found by** reading [W2026's refusal](bug-w2026-a-drafters-slow-clock.md) against [the union's time](../superseded/the-unions-time.md), and then a scenario.

**How it showed.** Most clocks had once run eight hours fast. After a restore under rules 1, a listing at a lost write's revision gave the old value.

**Cause.** Members, and `torn`, took it that no lost revision is above the time at which the `recover` lapses. That is by wall clocks.

**Fix.** Both add how far revisions are ahead of their own clock. `status` warns of such revisions, if its gateway has lately made a call.

**Limit.** A successor whose servers all start from backups resumes from their time. If that is ahead of its clocks, it gives out lost revisions again.

**Tests.** `TestARestoreHidesNothingWhileRevisionsAreAhead`, `TestStatusShowsThatRevisionsHaveRunAhead`.
