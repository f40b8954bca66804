# T8: what CI left out

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. `blackbox` and the simulator's planted bugs ran only by hand, so either could break unseen. And a flaky test that had passed once was not run again.

**The cause.** `.ci/run` had no stage for those two, and its test and race stages took results from Go's cache.

**The fix.**

- Every `go test` has `-count 1`.
- The stage `blackbox` plays four lightly loaded scenarios: an old disk, two lost disks, a lie and a fork.
- The stage `plants` seeks each planted bug that was noticed within its first 200 seeds, at idle priority.
- `TestLongComebackShortOfProcessors` runs first, with nothing else. It fills two processors and goes by what they get done. Work at idle priority on other processors had slowed it enough to fail.

**What CI still leaves out.** The rest of `blackbox`, which takes eleven minutes, and the plants in `rarePlants`. A search for one of those can take thousands of seeds, and each change to the store moves the seeds that
notice it. CI only checks that they fit the source (`TestPlantsFitTheSource`). To seek them all:

    LEDGERWATCH_PLANTS=1 go test -parallel 1 -timeout 2h -run PlantedBugs ./internal/lab/sim

**Are they all still noticed?** Yes, since there are [aimed runs](aimed-runs.md). Before those, all 47 fit the source and build. The 32 that CI seeks were noticed, the slowest at seed 676. Of the 15 rare ones, ten were noticed at f9012a0, the slowest at seed 3,025.
Five were not, in the time that we had. What follows is of those.

| Plant | Searched |
|---|---|
| `nuisance-is-not-ignored` | The first 2,300 seeds that end in 4, which are meant for it |
| `any-hash-is-verified` | Most seeds with a rogue up to 4,100. A few broke other promises than those that it must |
| `stream-continues-from-anywhere`, `any-checkpoint-will-do` | The same seeds |
| `stayer-needs-no-mark` | Those that end in 6 or 8, up to 6,386 |

With each of the five, ordinary tests of `internal/server` did fail.

Seeds 2938 and 6386 broke a promise at f9012a0 with no plant: the first was [L7b](bug-l7b-kept-signatures-again.md), and the second is [W29](bug-w29-stale-read-is-confirmed.md).

**The cost.** About 70 s for `blackbox`. The plants take some 40 minutes of processor time, which is three minutes of 16 idle cores. The idle work starts a minute later.
