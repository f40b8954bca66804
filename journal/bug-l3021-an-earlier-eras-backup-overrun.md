# L3021: a backup from before another `recover` holds no restore up

> **Current.** Open.

**Found by** an independent, model-run test of the fixes to restores, at 007fadff. It is a rest of [L2960](bug-l2960-a-stand-in-overrun.md).

**How it showed.** After a backup, a survivor's `recover` lost nothing. Later all members died, and an empty `recover` was published. The backup started during the wait, yet the shard began empty, without its 20 keys. The copy was frozen. `charter disks` also warned that given-up writes might return, though none had been given up yet.

**Cause, by reading.** `hasRecordsBeyondBase` leaves out unproven records, and with no member left nothing can prove them.

**Not tried yet.** Dropping that condition would let a branch that the firms have given up stall a rightly advised restore. It could be dropped where the base is empty, or every `recover` since has named a survivor.

**Test.** `TestNoEraBeginsEmptyBesideABackupOfAnEarlierEra` is expected to fail.
