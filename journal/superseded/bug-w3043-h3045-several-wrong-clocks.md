# W3043 and H3045: several wrong clocks, and no majority

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of [the union's time](the-unions-time.md). The causes are from reading.

**W3043.** Two clocks of five were 5 s fast, and a right server restarted. Reads at a put's revision missed the put before it 81 times in 3,664, by up to a second.
With no majority a shard goes by its members' middle clock, but at most a second past the slowest. So one with both fast members is a second ahead of the others.

**H3045.** Six firms' clocks were 10 s slow, and one firm died. Three were set right, and one of those restarted. Their shard then kept changing epochs.
The restarted member stamps the true time, and the other two refuse that, as they carry on the slow one.

**Fix.** Both rules for the lack of a majority are deleted. All servers carry on [the union's time](the-unions-time.md), and tell it to one that restarts.

**Tests.** `TestRevisionsKeepTheirOrderBesideTwoFastClocksOfFour` and `TestEpochsStayOnceAShardsSlowClocksAreSetRight`.
