# K19: on starved cores, a union of ordinary size keeps changing epochs

> **Current.** Open.

**Found by** [the check from outside](promises-without-a-row.md).

**How it shows.** On two cores, one union was still changing epochs two minutes after its firms had returned. Another did not serve after an overload.

**What was tried.** `firms-down` with seed 3 now keeps every promise, also beside a second union on one core. These unions of eight servers had payments and a watch in their load, once each.
Three firms were frozen for 12 s, one was cut off, all were killed and started, and all were flooded.

| Shards | Cores | Calls a second | The last failure, after each cause had gone |
|--:|--:|--:|---|
| 64 | 1 | 300 | Within 15 s |
| 500 | 2 | 2,000 | Within 11 s; no cut or flood was played |
| 2,000 | 3 | 500 | Within 8 s |
| 500 | 2 | 4,000 | 30 s or more. Those cores were full, and some calls failed with no fault |

**It still shows** with 2,000 shards on one core, where 50 calls a second are answered within a second. Of the 1,500 calls from 30 s to a minute after that freeze, 143 to 364 failed in three runs, and a fourth did not end.
After a restart of all, one union served in 17 s, and another not in 50 s.

[H1501](bug-h1501-a-starved-union-stays-down.md)'s case, with 1,000 shards on one core, also shows it on a busy host. From 20 to 35 s after the thaw, 9%, 58% and 63% of the puts were answered at 568a1c48, and 11%, 19% and 35% at 6e9c634d beside it.

**Cause.** Idle shards nearly fill that core. Going home takes the rest, and honest members are then called silent or late.
With only eight shards going home at once while queues are long, and turns that last four time-outs, 28 to 240 failed in four runs. That is within the noise, and was not kept.
[One false ground](bug-h3241-a-stall-taken-for-an-old-charter.md) is mended.

**Test.** `TestAStarvedUnionSettlesAfterAPause` is expected to fail. It runs only with `LEDGERWATCH_STARVED=1` on one core, and so not in CI, as the outcome depends on that core's speed.
