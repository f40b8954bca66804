# T8: what CI left out

> **Current.**

**How it showed.** `blackbox` and the simulator's planted bugs ran only by hand, so either could break unseen. And a flaky test that had passed once was not run again.

**The cause.** `.ci/run` had no stage for those two, and its test and race stages took results from Go's cache.

**The fix.**

- Every `go test` has `-count 1`.
- The stage `blackbox` plays four lightly loaded scenarios: an old disk, two lost disks, a lie and a fork.
- The stage `plants` seeks each planted bug that was noticed within its first 200 seeds, at idle priority.
- `TestLongComebackShortOfProcessors` runs first, with nothing else. It fills two processors and goes by what they get done. Work at idle priority on other processors had slowed it enough to fail.

**What CI still leaves out.** The rest of `blackbox`, which takes eleven minutes, and the plants in `rarePlants`. A search for one of those can take thousands of seeds, and each change to the store moves the seeds that
notice it. CI only checks that they fit the source (`TestPlantsFitTheSource`). To seek them all:

    LEDGERWATCH_PLANTS=1 go test -parallel 1 -timeout 2h -run PlantedBugs ./internal/lab/sim

RESULTS

**The cost.** COST
