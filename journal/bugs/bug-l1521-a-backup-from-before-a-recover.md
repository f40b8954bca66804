# L1521: `status` said to discard the last copy of a shard

> **Current.** Fixed. It was found by reading, and shown in the simulator.

A shard has a `recover` that loses nothing. Later all three disks are lost, and the newest backup is from before that `recover`. Nobody is left to show that its records were kept, so within a minute it was shown as frozen.
`status` then printed no amendment, and said to discard it. `CheckRecoveries` passed over it too, and so took only the empty base.

A copy of an earlier era that has no seat, or has lost it, is no longer shown as frozen while the shard lacks its records. It ranks below any copy of the present era.
If the first `recover` had given up some of its writes, those come back with it, as they would in a successor union.

Test: `TestABackupFromBeforeARecoverIsStillABase`.
