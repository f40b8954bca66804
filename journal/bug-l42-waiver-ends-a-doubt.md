# L42: a waiver that misses a move hides confirmed writes

> **Current.** Open. A fix is left to try.

**How it shows.** As [L27](bug-l27-a-forgotten-move.md), with an empty disk: B has forgotten a move, and serves with the rogue and the leaver. `status` there says that the shard waits for its arbiter, and names a waiver.
The firms sign one for the three seats that they know of. Within a second that side confirms writes on a branch that lacks confirmed ones.

**Cause.** A waiver ends a doubt, as the only way to do without a dead arbiter before `grace`. But nobody who signs it need know of the move, and a waiver is promised to undo no confirmed write.

**Left to try.** Let only the arbiter, a proof against it, or `grace` end a doubt, and keep one across a waiver. A lost disk beside a dead arbiter would then stop confirmations for a day, and the firms could do nothing about it.
That has not been built.

**Meanwhile.** Sign that waiver only if the arbiter's firm says that it is down, and that it knew of no later roster.

**Test.** `TestWaiverThatMissesAMoveHidesNoConfirmedWrite`, which is expected to fail.
