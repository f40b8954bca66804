# L3000: one restart handed a shard to three fast clocks

> **Current.** Fixed, and so is L3044. Before rules 4, a leap by most clocks [is open](no-fix-arguments.md).

**Found by** an independent, model-run test of [the union's time](the-unions-time.md).

**How it showed.** Three clocks of eight were 31 days fast, and another server restarted. Their shard leapt ahead, versions expired, and payments stopped.

**Cause.** [The second version](bug-w2940-servers-disagree-on-the-time.md) dropped the union's time the moment that it lacked a majority.

**The first fix** kept that time going in memory. The three still leapt if one of them started meanwhile, or all were cut off (L3044).

**Fix.** No shard goes by its members' clocks any more, but only by [the union's time](the-unions-time.md), which outlasts restarts and cuts.

**Tests.** `TestOneServersAbsenceHandsNoShardToFastClocks`, `TestFastClocksThatStartFirstTakeNoShardAhead`.
