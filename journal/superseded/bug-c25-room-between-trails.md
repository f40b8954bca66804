# C25: a rogue witness made room for its trails with one distant signature

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Only the positions that are inherited count towards the room.

**How it showed.** In an attack on [C16](bug-c16-overlapping-trails.md). The rogue first showed a signature from the end of a log, and then overlapping trails of 2,000 entries from its beginning. The successor stored 2.7 MB, forty times their digests. A longer log allowed more.

**Cause.** The room went by the distance from the first inherited position to the last.

**Fix** (`internal/witness/inherit.go`). It goes by the positions that the trails cover.

**Test.** `TestDistantTrailMakesNoRoomForOverlappingOnes`.

**Cost.** None.

**Attacked since.** With trails between any of 500 signatures, short and long, in `TestTrailsBetweenAnySignaturesTakeBoundedRoom`. The bound held.
