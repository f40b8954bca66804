# H3040, W3041 and L3005: a time that only some members had

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** two independent, model-run tests of [L3000's fix](../bugs/bug-l3000-a-restart-lets-a-shard-leap.md).

**How they showed.** Of four firms one was down, and another's server restarted with a slow clock. Most shards stopped (H3040), or reads at a revision missed answered puts (W3041).
And any amendment brought L3000 back (L3005, also found as L3042).

**Cause.** Two members went by a time that had lost its majority. The third had restarted, did not know it, and refused their entries. An amendment made every server forget that time.

**The first fix** used such a time only to hold a shard back. Its clock then stood still behind the slow one, so payments and listings failed, as at 13fd760d (H3001).

**Fix.** A server that restarts learns [the union's time](the-unions-time.md) from the others' pings.

**Tests.** `TestAServerThatRestartsWithASlowClockBesideADeadFirmStopsNoShard` and `TestOneServersAbsenceHandsNoShardToFastClocks`. `TestAShardsClockGoesOnBesideASlowClockAndADeadFirm` is for H3001.
