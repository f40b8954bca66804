# H500: a shard did not serve after a recover that named a base

> **Current.**

**How it showed.** In the first runs of `recover` with no survivor.

**Causes.** A call that was under way when the era changed was answered at an index that had been final in the old era, so its client raised the alarm and refused the shard.
And a member that had begun to fill towards the abandoned ledger would start no other fill until it had run that far, which it never could.

**Fix.** A call's index is compared only within its own era. Forgetting a gap also lifts that bar.

**Tests.** `TestWithNoSurvivorTheNewestBackupIsTheBase` and `TestAStandInThatCannotFillIsFrozenUntilItIsDiscarded`.
