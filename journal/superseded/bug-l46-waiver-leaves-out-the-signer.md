# L46: a waiver left out the only holder that knew of a move

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed in two steps. The second has the price [H95](bug-h95-waiver-waits-for-a-dead-holder.md).

**How it showed.** In writing down [the argument](doubts.md). It is [L27](bug-l27-a-forgotten-move.md)'s fork with no lost disk. On the far side B and the arbiter both seem dead, so the firms give B's seat to another server by a waiver, as `status` advised.
That side then confirmed writes on a branch that lacks confirmed ones.

**Cause.** A holder that a waiver seats knows as little as one with an empty disk, but had no doubt.

**Fix.** After a waiver that leaves out a holder, all three wait until the arbiter from before it has handed over. If that one may have forgotten a move, it first hears the old holders.

**Cost.** A second or two after each such waiver. If a holder is dead, and the arbiter is dead too or has rebooted since, the waiver brings the shard back to three copies, but it confirms nothing for `grace`.

**Test.** `TestWaiverThatLeavesOutTheSignerOfAMoveHidesNoConfirmedWrite`.

## If the arbiter is the rogue

**How it showed.** Two honest stayers move C's seat while it is cut off, and writes are confirmed. The firms, who reach only C, replace both stayers by a waiver, or replace one while the other has lost its disk.
The arbiter hands over, and denies the move. The shard then confirmed writes on C's log.

**Cause.** The first fix took one firm's word that nothing had moved.

**Fix.** The three holders from before a waiver are formers too. If it leaves one out, the shard confirms nothing and moves no seat until two of them have handed over. Any two include a stayer of any move, and all are honest if the arbiter is not.

- A holder hands over at once if it cannot have forgotten a move: since its last start without a stamp it has heard both its peers, before the waiver, or `grace` has passed. Otherwise it first hears the other two. Only one of the three has lost a disk.
- A proof against one of the three ends the wait, since the arbiter is then honest. Since [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md) one of the other two must still answer for the writes. A proof against the arbiter does not.
- A waiver that keeps all three causes no such wait. They must meet before any of them joins.
- Once the missed move is known, every holder that the waiver has left out waits as a successor does, until the shard has its writes. The successor itself may be the rogue.

So to replace one dead holder beside two sound ones costs nothing new.

**Tests.** `TestWaiverThatLeavesOutBothStayersHidesNoConfirmedWrite`, `TestWaiverBesideALostDiskHidesNoConfirmedWrite`. `TestWaiverWaitsForADeadHolderOnlyIfNoOtherTwoCanVouch` holds the wait to its bounds.

**Cost.** [H95](bug-h95-waiver-waits-for-a-dead-holder.md). After a missed move, a dead stayer is awaited as well as the successor. One more row for each shard, and no new frame.

**Limit.** If both stayers have lost their disks and the rogue is both arbiter and successor, no honest server has the writes, or knows of the move. That is [L95](bug-l95-two-lost-disks-and-a-rogue.md).

**Attacked since** by [random histories](doubts.md#what-was-tried-against-it-in-vain). No move stayed hidden, but a holder that was left out was not asked about its writes: [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md).
