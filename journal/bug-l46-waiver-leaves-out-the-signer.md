# L46: a waiver left out the only holder that knew of a move

> **Current.**

**How it showed.** In writing down [the argument](doubts.md). It is [L27](bug-l27-a-forgotten-move.md)'s fork with no lost disk. On the far side B and the arbiter both seem dead, so the firms give B's seat to another server by a waiver, as `status` advised.
That side then confirmed writes on a branch that lacks confirmed ones.

**Cause.** A holder that a waiver seats knows as little as one with an empty disk, but had no doubt.

**Fix.** After a waiver that leaves out a holder, all three wait until the arbiter from before it has handed over. If that one may have forgotten a move, it first hears the old holders.

**Cost.** A second or two after each such waiver. If a holder is dead, and the arbiter is dead too or has rebooted since, the waiver brings the shard back to three copies, but it confirms nothing for `grace`.

**Test.** `TestWaiverThatLeavesOutTheSignerOfAMoveHidesNoConfirmedWrite`.
