# H95: after a waiver, a dead holder stops confirmations and moves

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is the price of [the fix of L46](bug-l46-waiver-leaves-out-the-signer.md#if-the-arbiter-is-the-rogue), which was kept, since that bug lost confirmed writes. No fix is possible.

**How it shows.** A waiver replaces two dead holders. Or it replaces one, and another has lost its disk or rebooted since that one died. The shard is refilled and serves, but for up to `grace` it confirms nothing and moves no seat.

So it is if a second waiver replaces a silent holder before the two others have caught up under the first ([H209](bug-h209-second-waiver-unseats-the-only-copy.md)).

**Why it cannot go.** A, B and C hold the shard, and X is its arbiter. Take two histories.

1. Nobody cheats, and nothing has moved. A is dead, and B is dead or has lost its disk.
2. X is a rogue. While C is cut off, A and B give its seat to X, which approves, and writes are confirmed. Then A is cut off, and B is too or loses its disk. X denies the move.

C, the new holders, the clients and the firms see the same in both. If they confirm a write in the first they do so in the second, where it hides confirmed ones. A reboot looks like an old disk.

**What to do.** `status` names the server. Start it, even if it is evicted. If its disk is lost for good, its firm starts it with its key on an empty one, and so says that there is nothing to wait for. To do that while the true disk is only out of reach is to lose a second disk.

**Test.** `TestDeadHolderHoldsUpNoConfirmationAfterAWaiver` is expected to fail.
