# H42: after a waiver, a healthy shard confirmed nothing

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A random search over lost disks and waivers found it.

**How it showed.** With no rogue. Under a waiver a server restarted, and a witness replayed that stream without getting its request to join. The server then started on a copy, as the waiver allows, and so under a lower stream number.
The shard served, and every `Confirm` waited until that server had restarted often enough.

Seed 2001536 of the simulator met it too, at f9012a0. There the server lost its disk twice under one waiver, and its second blank stream had a lower number than its first. The fix alone mends that seed.

**The cause.** A witness notes how far a peer's newest stream has committed ([descent.md](descent.md), rule 4), and took the highest number for the newest.

**The fix.** The stream that the witness follows counts too, whatever its number (`internal/witness/agreement.go`).

**Test.** `TestWritesAreConfirmedAfterAWaiverHasLetAStreamNumberGoBack`.

**The cost.** None.
