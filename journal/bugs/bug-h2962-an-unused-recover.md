# H2962: `adopt` refused sound disks because of a `recover` that was never used

> **Current.** Fixed, as far as the charter shows.

**Found by** an independent, model-run test of the fixes to restores, at 04bf970e. It came from a fix that [the sequences of disasters](../sequences-of-disasters.md) had led to.

**How it showed.** A survivor's `recover` had replaced an empty one. A later successor refused three sound disks, and with `--accept-frozen` the shard stopped.

**Cause.** Every `recover` with a base counted against a disk that was older.

**Fix.** One does not count if a later one ends the same epoch, or if a successor's base is of an earlier era. `adopt` counts back from its base's era, which is known to have been used.
The advice knows no such era, and a first try let a `recover` that came too late hide the one before it. So the advice tries each as the last (`TestWritesThatReturnAreNamedDespiteALateRecover`).

**Limit.** The charter does not show that one has lapsed or was voided. If a later epoch is then recovered too, a backup from before both is still refused, as in [H462](bug-h462-stale-copies-still-freeze.md).

**Test.** `TestARecoverThatWasReplacedBarsNoAdoption`.
