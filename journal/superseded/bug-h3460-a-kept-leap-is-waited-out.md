# H3460: writes wait out a leap that only two servers had seen

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time. The test is now `TestALeapThatFewCouncillorsHaveKeptStopsNoWrite`.

**Found by** one seed in 3,000 of `TestASureTimeIsNeverBeforeAnAnsweredOne`. It was not tried on real processes.

**How it shows.** Most clocks are an hour fast for a moment, which only two servers hear before all stop. The union restarts without one firm. Writes wait for that hour, or until the firm returns.

**Cause.** A server that restarts claims to have used all that it had announced. The two and the unheard firm could thus have made a write.

**Fix.** None was tried. The disk could keep the two times apart.

**Test.** `TestALeapThatTwoServersHaveKeptStopsNoWrite` is marked.
