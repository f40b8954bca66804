# L2411: `adopt` trims a leader's disk that was described, but left out of `succeed`

> **Current.**

**Found by** an independent, model-run test of the fixes to recovery. It is a way round L2021's.

**How it shows.** Only the leader's disk survives, and the successor is proposed from a backup. `adopt` exits with 0, says that writes are set aside, and 10 of 10 are lost.

**Cause.** `Vouched.floors` takes "described" to mean that the base was chosen with that description.

**Open,** with no test and no fix tried. The succession would have to show which manifests it used.
