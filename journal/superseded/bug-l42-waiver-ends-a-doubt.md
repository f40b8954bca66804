# L42: a waiver that missed a move hid confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** As [L27](bug-l27-a-forgotten-move.md), with an empty disk: B has forgotten a move, and serves with the rogue and the leaver. `status` there said that the shard waits for its arbiter, and named a waiver.
The firms sign one for the three seats that they know of. Within a second that side confirmed writes on a branch that lacks confirmed ones.

**Cause.** A waiver ended a doubt. But nobody who signs it need know of the move.

**Fix.** [No waiver ends a doubt](doubts.md). The arbiter from before it must hand over. If that shows that the waiver has missed a move, the shard also waits for the successor, which may have the only honest copy of confirmed writes.
`status` names that server. Its copy is kept for `grace`, and a waiver that seats it with two new servers goes on from there.

**Cost.** After a lost disk beside a dead arbiter the firms can no longer have a shard confirm before `grace`, but by starting that server.

**Tests.** `TestWaiverThatMissesAMoveHidesNoConfirmedWrite`, `TestShardWaitsForTheSuccessorThatAWaiverHasMissed`.
