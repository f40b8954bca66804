# H78: a rogue kept its seat with a move that it had withheld

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** In a test of the fix of [L50](bug-l50-a-withheld-move.md). After that bug's history the rogue has a certified move that will never be approved. It fell silent as a replica, so its own seat was to move,
and brought the arbiter the old move whenever that asked about the new one. No seat moved, and the shard stayed on two copies and confirmed nothing.

**Cause.** An approver asked about one move of a shard at a time, and forgot its question when it was brought another.

**Fix.** It keeps a question for each seat (`internal/server/affirming.go`). A rogue has signed no move of its own seat, so it can displace only a move that needs its word anyway.

**Test.** `TestWithheldMoveHoldsUpNoOther`.

**Cost.** Up to three questions in memory for a shard, in place of one.

**Attacked since,** in vain, by a rogue that brings its move and asks about moves up to a hundred times a second, while answers take up to 0.6 s.
