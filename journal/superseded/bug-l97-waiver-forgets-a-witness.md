# L97: a fork went unproven if a waiver replaced its witness

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L65](bug-l65-witness-away-beyond-grace.md).

**How it showed.** Found by a tester of that fix, in a test. A rogue leader had a write acknowledged by one follower, which was then cut off, and went on with the other on a branch without it. The firms replaced the first by a waiver.
It came back, even within `grace`, and the write was gone with no proof. After a move in place of the waiver, the fork was proven.

**Cause.** At a waiver the witness that stays at once stopped waiting for the one that had left. That made room in a verified log that a [crash loop](bug-h5-waiver-after-a-crash-loop.md) had filled, but it was done to every log.

**Fix.** It does so only if that log is over half full of streams that are still to be compared, and shelves (`internal/witness/shelving.go`) the first part before it does.
To shelve at every waiver was not enough, since the rogue can show its second branch only afterwards.

**Tests.** `TestForkIsProvenAlthoughAWaiverHasReplacedItsWitness`, `TestForkIsProvenAlthoughItsSecondBranchComesAfterAWaiver`.

**Cost.** As after a move: the verified log is kept for `grace`, and then a shelf until that server returns or is evicted. A rogue that first fills the log is what is open of L65.

**Attacked since,** on real processes and by tests. No fork went unproven, but a crash loop after the waiver kept a holder out, which is [H172](bug-h172-crash-loop-after-a-replacement.md).
