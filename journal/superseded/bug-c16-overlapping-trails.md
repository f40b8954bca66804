# C16: a rogue witness filled a successor's disk with one trail

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: What is inherited of a stream takes at most four times the room of its digests.

**How it showed.** A successor [asked for trails](bug-a14-fork-whose-witness-is-evicted.md). The rogue answered each time with the same long and genuine one, which began one entry earlier than the last.
For a log of 4,000 entries the successor stored 21 MB in some 20 seconds, and went on asking.

**Cause.** A trail had only to take the asker further back, and was then stored whole. Only the allowance bounded that, to 16 MiB a second.

**Fix** (`internal/witness/inherit.go`). The asking ends when the digests stored for a stream would be over four times as many as the positions that they span. An honest witness sends each of its rows once, and those overlap only at their ends.

**Test.** `TestOverlappingTrailsDoNotFillASuccessorsDisk`.

**Cost.** None. The count is not stored, so a rogue gets that room once more at each of the successor's restarts.

**Attacked since.** One distant signature made the room larger: [C25](bug-c25-room-between-trails.md).
