# H3580: an upgrade stops writes while half of the timekeepers have never started

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of [the union's time](the-unions-time.md).

**How it shows.** The charter has one new server for each firm, or two replacements of four, which do not run yet. A rolling upgrade stops all writes until they do.

**Cause.** They count as timekeepers, so no majority of clocks is heard, and no upgraded server learns the time.

**Fix.** None was tried. A draining server's clock could speak for its firm, which would mend only the second case.

**Test.** `TestAnUpgradeBesideUnstartedServersKeepsTheTime` is marked.
