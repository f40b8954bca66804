# H222: each restart begins the wait for a silent arbiter again

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It was suspected from the code, and a developer has shown it by a test. No fix has been built.

**How it shows.** A replica loses its disk or reboots while the arbiter is silent, so the shard confirms nothing for `grace` ([H66](bug-h66-silent-arbiter-after-a-lost-disk.md)).
If that replica's process then restarts at least once in every `grace`, the wait never ends. Nothing is lost or wrong. Starting the arbiter ends it, and so does one whole `grace` without a restart.

**Cause.** The disk says that the server may have forgotten a move, but not for how long it has asked (`internal/server/forgetting.go`).
The waits for a peer in doubt, for an amendment to settle, for a leaver's copy and for an absent witness are counted in memory too. Those were only read.

**What is left to try.** Store the time that has been waited, and go on from it if the stamp shows that the disk is current. After a reboot the wait must still begin again, as the disk may have gone back once more.
That would let a server approve a move sooner than it does now. This wait keeps confirmed writes, so it must first be shown that honest servers meet within many short runs, as they do within one long one.

**Why that was not built.** It cannot be shown. A process that keeps dying before its first question is answered would add up `grace` without having heard anybody, and then sign a rival of a move that it has forgotten.
To count only runs of some least length leaves the bug for shorter ones, and a crash may still cut off every answer that is on its way. The fix would trade a wait, which an operator can end, for a risk to confirmed writes.

**Tests.** `TestWaitForASilentArbiterEndsAlthoughItsReplicaKeepsRestarting` is expected to fail. Its controls are `TestWaitForASilentArbiterEndsAfterGrace` and `TestWaitForASilentArbiterStaysOverAfterARestart`.
