# T2: tests were dropped with the mechanisms that they had tested

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by the review of fc58454. No test demanded that a signature outlasts its witness's restart, and none bounded what a flood does to a batch.

**The cause.** The second design removed two such tests and those of package `hunger`, and put nothing in their place.

**The fix.** They were [written anew](replaced-tests.md#one-firms-share). The store's own bugs there were [A4](bug-a4-lie-forgotten-at-restart.md) and [H18](bug-h18-reports-stall-a-server.md).

**Tests.** `TestSilentServerIsPursuedAfterItsWitnessRestarts`, `TestForkIsProvenThoughItsWitnessRestartsBeforeComparingIt` and `TestFloodOfAnotherServersFramesAddsFewToABatch`.
