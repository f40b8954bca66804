# H3040, W3041 and L3005: a time that only some members had

> **Current.** Fixed. H3001 is open.

**Found by** two independent, model-run tests of [L3000's fix](bug-l3000-a-restart-lets-a-shard-leap.md).

**How they showed.** Of four firms one was down, and another's server restarted with a slow clock. Most shards stopped (H3040), or reads at a revision missed answered puts (W3041).
And any amendment brought L3000 back (L3005, also found as L3042).

**Cause.** Two members went by a time that had lost its majority. The third had restarted, did not know it, and refused their entries. An amendment made every server forget that time.

**Fix.** Such a time is used only if the members' own would be over a second ahead of it. Any member takes an earlier time than its own. It outlasts amendments.

**H3001.** In that state the shards' clocks stand still behind the slow one, so payments and listings fail, as at 13fd760d. Going by the other two clocks is what caused H3040, and would let a rogue and one fast clock take a shard ahead.

**Tests.** `TestAServerThatRestartsWithASlowClockBesideADeadFirmStopsNoShard` and `TestOneServersAbsenceHandsNoShardToFastClocks`. `TestAShardsClockGoesOnBesideASlowClockAndADeadFirm` is expected to fail.
