# L43: after a restore, the remedy for `differ` replaced the newest disk

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. Before the fix of [L34](bug-l34-restore-elects-a-fork.md), these restores went on by themselves.

**How it showed.** With no rogue. A restore had stopped as in [H67](bug-h67-restore-from-disks-far-apart.md), and the test did what `status` said: keep every disk, sign a waiver, and when that fails, replace the leader.
The leader had the sound disk. The shard went on from the old copy, and a read missed a confirmed write that the restore was to keep. The replaced server still had its copy eight minutes later, and is meant to keep it for `grace`.

`status` also showed `differ` while nothing was wrong. An old copy follows the leader's versions back at about 20,000 a second, and two replicas said `differ` all that time.
So a shard whose disks are more than some 600,000 writes apart was named. That figure is worked out from a run with 15,000 on the simulated clock; the test slows the pages instead.

**The cause.** The remedy was written for a rogue that leads with a fork. At a restore the leader is as a rule just the newest disk. And `awaitsChoice` (`internal/server/yielding.go`) did not ask whether the walk was still getting on.

**The fix.** The remedy (`internal/gateway/stalls.go`) now tells a restore apart: replace the server with the older copy, if the firms trust the newest disk.
A replica that has taken a full page of versions in the last 20 s gives the reason `comparing`, which outweighs the others' `differ`. A rogue cannot keep that up by dripping versions.
Since [H67](bug-h67-restore-from-disks-far-apart.md) most restores need no such walk.

**Tests.** `TestRemedyForLogsThatDifferReplacesNoLeaderAfterARestore` fails with the old words. `TestRemedyForLogsThatDifferKeepsTheSoundDisksWrites` took the old steps and lost the write. It now takes the new ones, and reads it back.
`TestRestoreThatIsUnderWayIsNotSaidToDiffer`, `TestWalkThatOnlyDripsIsSaidToDiffer`.

**The cost.** A new reason in `status`. A rogue can give it falsely, and so hide `differ`, as it can with `unreachable`. If the newest disk is a rogue's fork, the firms that trust it lose confirmed writes, and nothing here can tell them.
