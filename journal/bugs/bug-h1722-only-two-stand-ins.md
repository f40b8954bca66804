# H1722: a shard that was left with two stand-ins got no advice

> **Current.** Fixed. It was found in the simulator, in an attack on the mend of [L1521](bug-l1521-a-backup-from-before-a-recover.md), and is older than that.

The survivor of a `recover` seats two servers that lack the records, and is lost before any server has fetched them. Two members still have their disks, so no `recover` was thought to be needed.
`status` said for ever that nothing need be done, and `charter disks` printed no amendment, though a backup was running.
If the survivor stayed silent the disks were not ranked, so [the check of L1525](bug-l1524-l1525-two-gaps-in-the-checks-of-a-recover.md) would also refuse one that was written by hand.

A `recover` is now advised if neither of the two has the records, and no disk has those that their ledgers need. All the waits before a named base still apply. `status` says what to start.

Tests: `TestABackupIsAdvisedWhenOnlyTwoStandInsAreLeft`, and against haste `TestNothingIsAdvisedWhileTwoStandInsCanFill`.
