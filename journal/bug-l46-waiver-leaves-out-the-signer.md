# L46: a waiver left out the only holder that knew of a move

> **Current.** Fixed while the arbiter is honest. Open if it is the rogue, and the waiver keeps no stayer that has its disk.

**How it showed.** In writing down [the argument](doubts.md). It is [L27](bug-l27-a-forgotten-move.md)'s fork with no lost disk. On the far side B and the arbiter both seem dead, so the firms give B's seat to another server by a waiver, as `status` advised.
That side then confirmed writes on a branch that lacks confirmed ones.

**Cause.** A holder that a waiver seats knows as little as one with an empty disk, but had no doubt.

**Fix.** After a waiver that leaves out a holder, all three wait until the arbiter from before it has handed over. If that one may have forgotten a move, it first hears the old holders.

**Cost.** A second or two after each such waiver. If a holder is dead, and the arbiter is dead too or has rebooted since, the waiver brings the shard back to three copies, but it confirms nothing for `grace`.

**Test.** `TestWaiverThatLeavesOutTheSignerOfAMoveHidesNoConfirmedWrite`.

## What is left

The arbiter is the rogue. Two honest stayers move C's seat while it is cut off, and writes are confirmed. The firms, who reach only C, replace both stayers by a waiver, or replace one while the other has lost its disk.
The arbiter hands over, and denies the move. The shard then confirms writes on C's log.

To C and the firms this looks just like two dead holders beside an honest arbiter, which is what a waiver is for. A fix is left to try: such a waiver would also wait for a holder that it leaves out.
But those are mostly dead, so after nearly every loss of two replicas the shard would confirm nothing for `grace`.

**Meanwhile.** Before the firms replace two holders, or one beside a lost disk, have those holders' firms say that they are dead, and not just out of reach.

`TestWaiverThatLeavesOutBothStayersHidesNoConfirmedWrite` is expected to fail.
