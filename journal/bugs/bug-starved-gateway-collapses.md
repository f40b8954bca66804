# A gateway that was short of processor time served almost nothing, and did not recover

> **Current.** The collapse is mended. The aim of serving 90% is still missed, and no test shows that.

**Found by** a run on 240 servers. An independent, model-run test then showed it on four cores, with the script `starved-gateway-collapses`.

**How it showed.** A gateway of 24 servers, in 770 trios, had about a sixteenth of a core. At three times its capacity it served 1 to 9% of that capacity, and left hundreds of writes in doubt. Ten seconds after the load had fallen to 0.7 times, 59 to 100% of the calls failed. With 4 shards it did not collapse.

**Cause.** As [behind a full link](bug-narrow-gateway-collapses.md), the trios' windows had no bound on their sum. The entrance counted a call as served when it was taken, so it saw no overload. About 90% of the answers came for calls that had ended.

**Mend.** [One bound](../one-bound.md) on all calls in flight. The entrance takes a call only when there is room for it, so what it counts as served is what is answered.
Small frames no longer take their connections out of sweeps, which had over half of a late client's replies checked singly.

**Cost, and what failed.** See [the design](../one-bound.md). Refusals take processor time too, so at three times its capacity the gateway serves 47 to 89% of it.

**Tests.** `TestManyLineupsQueueNoMoreThanIsAnswered`, `TestAClientSweepsSmallFramesThatAreNotRoutineWithinTheirFirmsPlaces`, and those of `internal/window/bound_test.go`.

**No marked test** shows the late refusals. The client's entrance makes them, and the simulator runs the session without it.
