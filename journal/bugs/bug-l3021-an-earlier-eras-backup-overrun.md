# L3021: a backup from before another `recover` held no restore up

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, at 007fadff. It is a rest of [L2960](bug-l2960-a-stand-in-overrun.md).

**How it showed.** After a backup, a survivor's `recover` lost nothing. Later all members died, and an empty `recover` was published. The backup started during the wait, yet the shard began empty, without its 20 keys. The copy was frozen. `charter disks` also warned that given-up writes might return, though none had been given up yet.

**Cause, by reading.** `hasRecordsBeyondBase` left out unproven records, and with no member left nothing can prove them.

**Fix.** Servers and commands now go by [one rule](../one-rule-for-disks.md), under which such records are a base.

**Test.** `TestNoEraBeginsEmptyBesideABackupOfAnEarlierEra`. On real processes the restore now waits.
