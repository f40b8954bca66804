# H92: after a power cut, a marked move and a former arbiter wait for each other

> **Current.** Open. [The rule for doubts](doubts.md) caused it, and was kept, since the bugs that it fixed lost confirmed writes.

**How it showed.** Seed 1003242 of the simulator, at df92ee8. Both stayers had committed a move's mark, the arbiter's firm was removed, and the power failed.
The shard served on two copies, and the seat never moved, although every server that was asked answered. It takes no rogue and no lost disk.

**The cause.** A stayer that has lost power certifies nothing until the former arbiter has handed over. That one has lost power too, and first waits for each holder to say that it knows of no move.
It does not count the word of one that has a mark, since it may have approved that move and forgotten. And the mark stays until the move is approved. By the code, only `grace` ends this.

**What might mend it.** A stayer that has a mark could do without the word about that very move. That was not tried: it lets a server sign sooner, and needs an argument for the case in which the other stayer has the mark of a rival.

**Test.** `TestMarkedMoveOutlastsAPowerCutBesideAFormerArbiter`, which is expected to fail. It passes if the processes only crash, or if the arbiter is not drained.
