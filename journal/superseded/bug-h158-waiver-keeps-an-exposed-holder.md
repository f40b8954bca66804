# H158: the waiver for a missed move kept an exposed holder

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by the outside check of the promises, with real processes and four firms, at f100fcab. Who ran it is not recorded. A rogue forked and an honest stayer went back to an old disk, so a waiver [missed a move](bug-w33-plain-reads-after-a-missed-move.md). The shard stopped, and the fork was proven.
Twenty seconds later `status` named a waiver that seated the successor, the stayer and the exposed rogue. It left out the honest leaver. Every confirmed write came back, but the shard stayed on two honest copies, although three honest servers ran.

**The cause.** `withSuccessor` in `internal/gateway/missed.go` first replaced a holder that was not in the missed roster, even if another was exposed. The leaver then has writes from after the first waiver,
so it keeps its copy, and [takes no seat for `grace`](bug-h90-passed-over-copy-keeps-a-seat-away.md). With a fifth server the rogue's seat could move there.

**The fix.** An exposed or evicted holder goes first. Nobody would take its log. That costs nothing.

**Test.** `TestWaiverForAMissedMoveReplacesAnExposedHolder`.

**Attacked.** By another tester, by reading and its test only. Nothing was found.
