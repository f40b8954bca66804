# H3361: a trial import left a move's keys stale

> **Current.** Fixed. The fix of [L3120](bug-l3120-two-series.md) caused it, so 13fd760d does not have it.

**Found by** an independent, model-run test of that fix.

**How it showed.** One prefix was imported as a trial, and then the whole union. Its changes to the trial's keys were conflicts, so half a payment arrived.

**Cause.** A key belonged for ever to the series that had created it.

**Fix.** Changes take a key over from a series of the same union with a longer prefix, if that series' bookmark is no further on than theirs. The gateway finds that series by trying each prefix of the key against the write's mark.
It writes the key even if that is the same, so the other series cannot take it back.

We also weighed having a full import adopt the keys that it finds the same. An old file, run again, would then take keys from a newer series.

**Cost.** A read of the other bookmark for each such key. A trial that was interrupted has no bookmark, so its keys are conflicts until it is run again.

**Tests.** `TestAMoveTakesOverWhatATrialHasImported`, `TestATrialTakesNothingBackFromAMove`, `TestAMoveTakesNothingOverFromAnotherUnion`.
