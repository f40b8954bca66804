# A9: receipts kept a returning witness from filling its gap

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The reasons to challenge a server take turns.

**How it showed.** Found by the review of fc58454. With no rogue, a witness that had skipped over two streams made 2,608 challenges for a log of 55 segments, and still lagged after ten minutes.

**Cause.** One challenge to a server is open at a time, and strays always went first. Clients brought new ones from the gap in every round, and the answers filled nothing.

**Fix** (`internal/witness/challenges.go`). For each server the three reasons take turns, and within each reason the shards do. A stray in a gap waits 30 s for the gap to be filled,
and then at most one is challenged for every 15 s. One answer settles all the strays in its segment.

**Test.** `TestBugReceiptsKeepAWitnessFromFillingItsGap`.

**Cost.** A stalled replay's challenge may wait for two others.
