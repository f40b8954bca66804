# W3561: a server that restarted among older ones backdated their writes

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time. The test is now `TestARestartBesideThreeAbsentFirmsBackdatesNoWrite`.

**Found by** an independent, model-run test of the fix to [W3300](bug-w3300-first-back-after-an-outage.md).

**How it showed.** With three firms of eight down, the only upgraded server restarted. Older leaders beside it then gave puts revisions 0.65 s too low, with true clocks.

**Cause.** Only at its first start did it take older servers' clocks for the time. So it stayed behind by its absence, and showed that to older leaders as its clock.

**Fix.** It takes them at any start, if no newer server is sure. While it is unsure, it shows older leaders no less than its wall clock.
The same case then reordered 2 puts of 1,677, by a millisecond, on crowded cores. We take that for [W2940](bug-w2940-servers-disagree-on-the-time.md).

**Test.** `TestAServerThatRestartsAmongOlderOnesTakesTheirTime`.
