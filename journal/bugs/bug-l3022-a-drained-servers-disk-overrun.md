# L3022: a drained server's disk held no restore up

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, at 007fadff. It is a rest of [L2960](bug-l2960-a-stand-in-overrun.md).

**How it showed.** A member was backed up and drained. The new members died, and an empty `recover` was published. The backup started during the wait, yet the shard began empty, without its 20 keys. Five seconds later `status` had no warning.

**Cause, by reading.** `noteSurvivors` heard only the servers that have a place in the shard. The commands ask every server, but only before the `recover` is published.

**Fix.** The named servers ask every server, and go by the commands' [one rule](../one-rule-for-disks.md). Any rogue can now hold a restore up until it is evicted.

**Test.** `TestNoEraBeginsEmptyBesideADrainedServersBackup`. On real processes the restore now waits.
