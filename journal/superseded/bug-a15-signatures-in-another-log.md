# A15: a signature that came in another server's log was not compared

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: It is compared at once, or kept as a stray.

**How it showed.** A rogue forked, and one witness then caught up with the other's log, which held the rogue's signed messages of the other branch. That other server was then lost. The first had read both signatures, and had no proof.

**Cause.** The senders' signatures in a segment were checked, and never compared. Those that a feed inlines were compared only if the verified log already had their position.

**Fix** (`internal/witness/strays.go`). Each is compared with the verified log, the inherited one and the strays. One that must wait becomes a [stray](strays.md).

**Test.** `TestSignatureThatCameInAnotherServersLogIsCompared`. Three of its four cases fail without the fix.

**Cost.** Up to 16 strays for each audit, and the challenges that those call for.

**Limit.** A log has thousands of such signatures, so only 16 from one firm wait at a time, and none from a gap or from a backfill. The server in whose log they came has them all, and compares them itself unless it loses its disk.
