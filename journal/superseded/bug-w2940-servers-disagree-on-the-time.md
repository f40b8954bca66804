# W2940, H2941, W2942, L2943: a few clocks made the union's time

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of [the union's time](the-unions-time.md).

| ID | How it showed | Cause |
|---|---|---|
| W2940 | With 2 of 16 clocks 80 ms slow, 23% of reads at a put's revision missed the put before | Each server counted those that it happened to hear |
| W2942 | 17% did after a restart beside a stopped firm | The others counted a silent clock for a minute |
| H2941 | One slow clock and one dead firm of four stopped all writes | The time fell to the slowest of three, and shards that were ahead refused writes |
| L2943 | After an outage, 2 slow clocks of 8 let repeats pay twice | Ties went to the earlier clock twice, and the guard for memos looked only at members |

**Fix.** The charter says whose clocks count. There is one weighted middle, which needs a majority of all of them. No write is refused for it, and the guard for memos goes by the time that the entry will have.
Two slow members then still kept replacing the third, until their shard stalled. So only two members with right clocks now complain of a wrong one.

That version has [since been replaced](the-unions-time.md).

**Left.** With 24 clocks spread over 80 ms, 1 of 1,658 such reads still missed a put, and 4 of 613 on crowded cores, by up to 1 ms. It had been 170 of 903.
We believe that the cause is the varying delay of the middle clock's pings, which on one machine can exceed a write's. `TestRevisionsKeepTheirOrderThoughALeaderHearsAllClocksLate` is marked, and shows that late pings can do it.
Such a leader sees just what it would if its own clock were fast. Others could wait for it, but a rogue would feign that lag, and so delay every write.
It could add a round trip to its entries' times, but a direct read would then show a revision before that time had come. Neither was built.

**A leap as a cut begins.** The time [does not leap while three firms are unheard](bug-w3300-first-back-after-an-outage.md). But a cut takes a time-out to notice, and three members that it parts from a leap go on behind until it heals.
They see just what they would if all others had died, in which case promise 102 has them serve. The others could first have each timekeeper agree to stop until it hears the outcome. Then a cut at that moment would stop the three instead. That was not built.
`TestALeapAsACutBeginsReordersNoWrite` is marked.

**Tests.** `TestAFewSlowServersMoveNoShardsTime`, `TestARestartedServerHasTheSameTimeAsTheOthers`, `TestWritesGoOnBesideASlowClockAndADeadFirm`.
