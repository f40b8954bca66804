# L27: a server that forgets a move lets a fork hide confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A machine that goes back with its memory is [L48](bug-l48-machine-goes-back-with-its-memory.md).

**How it showed.** A is the rogue, and B and C the honest holders. While C is cut off, A and B move C's seat, the arbiter approves, and writes are confirmed. A keeps a second branch going with C.
Then B or the arbiter loses its disk, and comes back where it reaches A and C, but nobody who knows of the move.

- The arbiter approved the rival move, which replaces B. So did B itself, as the one that leaves.
- B was let in by the grants of A and C under the old roster, and was refilled from the second branch.

That side then confirmed reads which missed the first side's confirmed writes, and confirmed writes of its own. Only one side's can be kept.

**Cause.** [Two rival moves share an honest signer](third-signature.md), and a leaver can confirm nothing without B. Both arguments suppose that the signer remembers what it has signed.
[Anchors](descent.md) stand in for a lost disk, but they come from the two peers, and here the honest one has missed the move.

**Fix.** The move had two honest signers, B and the arbiter, and one lost disk leaves the other. So a server that cannot show that its disk is current asks that other one. [doubts.md](doubts.md) has the rule, its argument and its cost.

The first fix asked only after an empty disk, a backup, or a disk that a peer shows to be old. It missed an image that was taken after C last heard from B, since that looks like any crash. To ask after every crash was built, and at first not kept for its price.
Now a stamp in the machine's memory tells a crash of the process from the rest, and a reboot pays that price. The first fix also led to [L40](bug-l40-doubt-ends-too-soon.md), [H64](bug-h64-feigned-doubt.md) and [H66](bug-h66-silent-arbiter-after-a-lost-disk.md),
and left [L41](bug-l41-new-arbiter-ends-a-doubt.md) and [L42](bug-l42-waiver-ends-a-doubt.md).

We also weighed letting C decide, and wait only if it had been out of touch with B for about `absence`. That is not safe. A drain or an eviction moves a seat within seconds, A can keep a consent from an earlier absence, and a C that has restarted does not know how long it was away.

A rogue could also keep a certified move until B had been refilled and had heard the arbiter. That was [L50](bug-l50-a-withheld-move.md).

**Tests.** `TestServerThatForgetsAMoveHidesNoConfirmedWrite`, `TestDiskThatGoesBackUnseenHidesNoConfirmedWrite`, `TestStampVouchesForNoImageFromBeforeAMove`, `TestArbiterThatMayHaveForgottenAMoveHelpsNoRival`,
`TestLostDiskDelaysConfirmationsOnlyUntilTheArbiterIsHeard`, `TestArbiterThatHasLostItsDiskStillReplacesAHolderThatDiesLater`, `TestFormerArbiterHandsOverNoRival`.
