# L600: a restarted member took any longer ledger, and would not give it up

> **Current.** Fixed.

**How it showed.** A rogue offers a member that has restarted a longer ledger of its own making. If that member's disk had gone back a moment, the two closed the epoch without an acknowledged write,
and a new client read the old value, though the third member was in reach. If the disk was sound, the member could never again close with its honest leader, so one crash and one rogue stopped the shard for good.

**Cause.** A restarted member takes each peer's ledger, and then owes it to every base. It judged ledgers by length, which anyone can add to.

**Fix.** It takes an end only with the leader's vouch for it. An honest leader's vouches lie on one ledger. If two are rivals, the leader is the rogue, and the member closes only with the other follower.
That costs one more round trip after a restart, if a peer's ledger is longer. To give a taken ledger up for any rival would have deleted code, and ended the stall, but not the loss.

The wait for a peer's ledger also ran from the start, though the member asks for it only once some line-up will do. A rogue that stayed away for two seconds lost the same write. It now runs from the first look at that peer.

**Test.** `TestARogueCannotRunOutTheWaitForTheThirdMembersLedger`, `TestARogueCannotOutbidTheThirdMemberAtAnOldDisk` and `TestARogueCannotBindARestartedMemberToARivalLedger`.
The model has both halves of the rule, as `take-led` and `taken-yields`. It shows the stall but not the loss, since it has no notion of who is in reach.
