# L43: after a restore, the remedy for `differ` replaces the newest disk

> **Current.** Open. Before the fix of [L34](bug-l34-restore-elects-a-fork.md), these restores went on by themselves.

**How it showed.** With no rogue. A restore had stopped as in [H67](bug-h67-restore-from-disks-far-apart.md), and the test did what `status` says: keep every disk, sign a waiver, and when that fails, replace the leader.
The leader had the sound disk. The shard went on from the old copy, and a read missed a confirmed write that the restore was to keep. The replaced server still had its copy eight minutes later, and is meant to keep it for `grace`.

`status` gives the same advice while nothing is wrong. An old copy follows the leader's versions back at about 20,000 a second, and two replicas say `differ` all that time.
So a shard whose disks are more than some 600,000 writes apart is named. That figure is worked out from a run with 15,000 on the simulated clock; the test slows the pages instead.

**The cause.** The remedy was written for a rogue that leads with a fork. At a restore the leader is as a rule just the newest disk. And `awaitsChoice` ([yielding.go](../internal/server/yielding.go)) does not ask whether the walk is still getting on.

**How it might be mended.** The [remedy](../internal/gateway/stalls.go) should say that after a restore the leader has the newest disk, and that the older copy is the one to empty. The first test has the remedy's steps written out, and must change with it.
A replica whose walk has advanced in the last few seconds should say `refilling`. Neither has been tried.

**Tests.** `TestRemedyForLogsThatDifferKeepsTheSoundDisksWrites` and `TestRestoreThatIsUnderWayIsNotSaidToDiffer`, which are expected to fail.
