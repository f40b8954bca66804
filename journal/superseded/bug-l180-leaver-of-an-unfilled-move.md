# L180: a waiver did not wait for the leaver of a move whose newcomer was never filled

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It is [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md), with a move where that has a waiver.

**How it showed.** Found by a tester of the core, on real processes and with no rogue, in three runs of three. A write was confirmed. C died, and its seat moved to D. Before D was filled, A went back to an old disk and B lost its own.
After the waiver that `status` named, a confirmed read missed the write. C came back with it, was passed over, and would have erased it after `grace`.

**Cause.** Only the holders of the last roster before a waiver were asked about their writes. But until a newcomer is filled, the third copy is the leaver's.

**Fix.** Each leaver since the waiver before counts as left out (`charter/formers.go`), and the rule of L96 applies to it: nothing is confirmed until it has answered, and the shard stops if it has writes that the holders lack.
A holder whose log has the mark of that move, or of a later one, has all that the leaver helped to commit. It waits for nothing, and believes no claim. So a leaver matters only once every log from after its move is lost.

**Tests.** `TestWaiverAfterAMoveWaitsForTheLeaversCopy` and `TestEvictionEndsTheWaitForALeaver` fail without the fix. `TestWaiverWaitsForNoLeaverIfALogShowsItsMove` holds the wait to its bounds.
On real processes the shard now stops when C returns, and `status` names the waiver that seats it.

**Cost.** If every log ends before a move, or is empty, the shard confirms nothing after a waiver until that move's leaver has answered or is evicted, or for `grace`. Many a leaver is dead. A rogue leaver can then stop the shard, as in [H184](bug-h184-left-out-rogue-stops-a-shard.md).

**Attacked.** By a tester who wrote none of it, on real processes, with one shard and no rogue. In 92 random runs of moves, unfilled newcomers, drains, waivers, restores and restarts, 19 of them with two empty disks, no confirmed write was lost, and the shard always confirmed again once every server was up.
Of 18 runs in which servers also went for good, five ended in a wait for a former holder or an arbiter that the build from before this fix showed too. One more was caused by the fix of [L200](bug-l200-report-for-another-log.md).
