# H3303: after a leap, a gateway that was once fast cannot write

> **Current.** Open. 13fd760d does not have it.

**Found by** an independent, model-run test of [the union's time](the-unions-time.md).

**How it shows.** A gateway writes while its clock is an hour fast, and is set right. Most servers' clocks are then 400 hours fast for a moment. Its writes fail, by our reading until that hour has passed.

**Cause.** Rules 4 take the leap for a week's idleness, forget the session, and so refuse all that is not signed later than its last write.

**Fix.** None was tried. Sessions could age as memos do, which changes rules 4.

**Test.** `TestALeapBarsNoClientThatWasOnceFast` is marked.
