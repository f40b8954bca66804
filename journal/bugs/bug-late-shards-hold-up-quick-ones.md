# Shards that answer in over 2 s held up calls to quick ones

> **Current.** Fixed.

**Found by** an independent, model-run test of [the client's bound](../one-bound.md) (`late-shards-hold-up-quick-ones`). ead48d02 does not have it.

**How it showed.** A gateway's round trip to five servers of eight took 2.2 s, with no limit on bandwidth. Its calls to the other shards went from 3 ms to as much as 2 s. None failed.

**Cause.** The bound followed the median answer, and its target could not rise above 2 s. So it closed below the load, and all calls waited in the entrance's one line.

**Fix.** [Quick answers keep the bound open](../whose-lateness.md), and the target may rise to half of the time-out. Calls also go round a far leader, if a follower is near. The finder's script was not kept, so the case was built anew, with six far servers.

**Limit.** If over about seven answers in ten turn late at once, the rest still wait until the target has risen.

**Tests.** `TestLateShardsHoldUpNoQuickOnes`, `TestAWayOfOverTwoSecondsIsNoOverload`.
