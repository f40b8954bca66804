# L184: a shard stopped waiting for a holder once it heard that the holder had left

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, by the rule of [L180](bug-l180-leaver-of-an-unfilled-move.md).

**How it showed.** Found by a tester of the core, on real processes and with no rogue, in two runs of two. As L180, but the waiver replaces the dead C by name, and has missed the move, which only the unfilled D knows.
The shard waited for C until D told of that move. Then a confirmed read missed a confirmed write.

**Cause.** After a missed move only its holders were asked, and its leaver was none of them.

**Fix.** That leaver is awaited like any other. The finder's run now stops for C, and the named waiver brings the write back.

**Test.** `TestWaiverThatMissesAMoveWaitsForItsLeaversCopy`.

**Attacked** only in that another tester ran the finder's case again on real processes, once, after the later fixes. It passed.
