# H3563: writes waited as long again as an outage had lasted

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of the fix to [W3300](bug-w3300-first-back-after-an-outage.md).

**How it showed.** The time was ahead of all clocks. Six servers of eight were down for 75 s, and five returned. The first put was made 76 s later.

**Cause.** The two that had stayed up claimed to have used all that time, though they had ordered nothing.

**Fix.** While fewer than three firms are sure, only a server's own entries count once its time falls, with five seconds to spare. That alone failed on real processes, as a leader made one entry when the first peer returned. Now it gives none a time while a follower is silent and too few bear that out. One that restarts still claims all that it had announced.

**Test.** `TestWritesDoNotWaitOutAnOutageAgain`.
