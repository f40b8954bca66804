# H3368: restarts make revisions from after a restore "compacted"

> **Current.** Fixed.

**Found by** an independent, model-run test of load.

**How it showed.** A revision that was written seconds after a restore was readable. After a rolling restart it got 410, and `export --since` failed. Nothing is lost.

**Cause.** The fix of [W2026](bug-w2026-a-drafters-slow-clock.md) keeps the time of an era's first entry only in memory. A restarted member takes the first that it sees afterwards, up to an hour after the `recover`.

**Fix.** The member keeps that time in a row of its own.

| Option | Verdict |
|---|---|
| Trust the `recover`'s own time after a restart | W2026 returns |
| Save the time in the member's row | 13fd760d could not read that row, and before rules 4 a firm may go back |
| Save it apart | Built. A member that has filled since still goes by the first entry that it saw. A client believes that only of two |

**Test.** `TestARestartAfterARestoreCompactsNothingUnderEarlierRules`.
