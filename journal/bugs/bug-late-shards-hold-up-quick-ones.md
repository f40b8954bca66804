# Shards that answer in over 2 s hold up calls to quick ones

> **Current.**

Open. An independent, model-run test found this in [the client's bound](../one-bound.md) (`late-shards-hold-up-quick-ones`). ead48d02 does not have it.

A gateway's round trip to five servers of eight took 2.2 s, with no limit on bandwidth. Its calls to the other shards went from 3 ms to as much as 2 s. None failed.

The bound's target cannot rise above 2 s. If most answers take longer, the bound closes below the load, and all calls wait in the entrance's one line.

A target of up to half the callers' time-out should mend it. But a target that is raised wrongly in a true overload then allows a queue of 5 s, and that was not measured. The bound stays, since the collapse that it ends is far worse.

`TestAWayOfOverTwoSecondsIsNoOverload` is expected to fail.
