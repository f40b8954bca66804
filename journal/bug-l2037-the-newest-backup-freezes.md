# L2037: a backup from before a lossy `recover` freezes, so a second restore loses more than it must

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the operator's tools, at 13fd760d.

**How it shows.** `status` has that copy discarded, and the next base lacks 50 of 50 writes that the first `recover` had kept.

**Cause.** The advice passes over frozen copies, though they may hold the last records.

**Mend to try.** Let one be a base while no sound disk reaches the earlier base.

**Test.** `TestASecondRestoreKeepsWhatTheFirstKept`, which is marked as expected to fail.
