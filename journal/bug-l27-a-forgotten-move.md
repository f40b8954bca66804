# L27: a server that forgets a move lets a fork hide confirmed writes

> **Current.** Open. It takes a rogue holder, a partition that outlasts `absence`, and one lost disk whose server comes back on the other side.

**How it shows.** A is the rogue, and B and C the honest holders. While C is cut off, A and B move C's seat, the arbiter approves, and writes are confirmed. A keeps a second branch going with C.
Then B or the arbiter loses its disk, and comes back where it reaches A and C, but nobody who knows of the move.

- The arbiter approves the rival move, which replaces B.
- B is let in by the grants of A and C under the old roster, and is refilled from the second branch. So it is if its disk is merely old.

That side then confirms reads which miss the first side's confirmed writes, and confirms writes of its own. Only one side's can be kept.

**Cause.** [Two rival moves share an honest signer](third-signature.md), and a leaver can confirm nothing without B. Both arguments suppose that the signer remembers what it has signed.
[Anchors](descent.md) stand in for a lost disk, but they come from the two peers, and here the honest one has missed the move.

**What was tried.** A server that starts on an empty, unmarked disk approved no move for `grace`. That stopped the first case, and 400 seeds of the simulator passed. It left the other two, and was not kept:
with no rogue at all, a shard whose arbiter had lost a disk within a day could not replace a dead holder, and would confirm nothing meanwhile.

**Why a whole fix must wait in ordinary faults.** The arbiter sees just what it would if B were dead and there were no rogue, when the seat must move. B sees just what it would after any lost disk while the arbiter is down,
when it must be refilled. And a server on an old disk does not know that it has lost anything, so it would have to wait at every start.

**Left to try.** For empty disks only: until it has heard the charter of a shard's three holders and its arbiter, or `grace` has passed, such a server neither joins nor approves. In a healthy union that takes a moment.
It needs an answer to a request for amendments and moves that says "nothing new", which there is none of today.

**Meanwhile.** Start a server on an empty or old disk only when it can reach the rest of the union.

**Test.** `TestServerThatForgetsAMoveHidesNoConfirmedWrite`, which is expected to fail.
