# H92: after a power cut, a marked move and a former arbiter wait for each other

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: [The rule for doubts](doubts.md) caused it.

**How it showed.** Seed 1003242 of the simulator, at df92ee8. Both stayers had committed a move's mark, the arbiter's firm was removed, and the power failed.
The shard served on two copies, and the seat never moved, although every server that was asked answered. It takes no rogue and no lost disk.

**The cause.** A stayer that had lost power certified nothing until the former arbiter has handed over. That one has lost power too, and first waits for each holder to say that it knows of no move.
It does not count the word of one that has a mark, since it may have approved that move and forgotten. And the mark stays until the move is approved.

**The fix.** For a holder's doubt of its own disk, any answer of a former arbiter counts, even if that one is in doubt too: only one of the two has lost anything.
Only a waiver that leaves out a holder still needs a former that is sure.

**Cost.** None.

**Test.** `TestMarkedMoveOutlastsAPowerCutBesideAFormerArbiter`.
