# L27: a server that forgets a move lets a fork hide confirmed writes

> **Current.** Fixed for an empty disk, a backup, and a disk that a peer shows to be old. Open for a disk that goes back with nothing to show it.

**How it showed.** A is the rogue, and B and C the honest holders. While C is cut off, A and B move C's seat, the arbiter approves, and writes are confirmed. A keeps a second branch going with C.
Then B or the arbiter loses its disk, and comes back where it reaches A and C, but nobody who knows of the move.

- The arbiter approved the rival move, which replaces B. So did B itself, as the one that leaves.
- B was let in by the grants of A and C under the old roster, and was refilled from the second branch.

That side then confirmed reads which missed the first side's confirmed writes, and confirmed writes of its own. Only one side's can be kept.

**Cause.** [Two rival moves share an honest signer](third-signature.md), and a leaver can confirm nothing without B. Both arguments suppose that the signer remembers what it has signed.
[Anchors](descent.md) stand in for a lost disk, but they come from the two peers, and here the honest one has missed the move.

## The fix

The move had two honest signers, B and the arbiter, and one lost disk leaves the other. So a server that knows that it may have forgotten something asks that other one ([forgetting.go](../internal/server/forgetting.go)).

| As | It waits to | Until it has heard of no such move from |
|---|---|---|
| A replica that has lost data | Confirm, have its own replies confirmed, or sign a move | The arbiter |
| The server that leaves | Approve | The arbiter |
| The arbiter | Approve | The server that is to leave, which says nothing if it has certified another move |

It asks at once, and so does any server that may become the arbiter, so a holder that dies later has answered already. Joining, refilling and serving do not wait. A leader's replies are confirmed by the other two, so its pings tell them of its doubt.
A proof against the arbiter ends the wait, and so does `grace`. A later waiver ends a replica's doubt.

An arbiter that is handed a move by the one it replaces asks nobody: it is usually a new server, whose disk is rightly empty. The former arbiter hands over no rival instead.

**Cost.** Two frames, a row on the disk, and a byte in each ping. Confirmations wait for up to a second more after a lost disk. No single fault stops anything, but two can, for up to `grace`:

- A replica loses its disk while the arbiter is down, or is a silent rogue. The shard heals and serves, but confirms nothing and moves no seat.
- The arbiter starts on an empty disk, or restarts within `grace` of that, while a holder is gone. That holder's seat stays empty.

`status` names the arbiter, and a waiver ends either wait.

**Tests.** `TestServerThatForgetsAMoveHidesNoConfirmedWrite`, `TestLostDiskDelaysConfirmationsOnlyUntilTheArbiterIsHeard`, `TestArbiterThatHasLostItsDiskStillReplacesAHolderThatDiesLater`, `TestFormerArbiterHandsOverNoRival`.

## What is left

B starts on an image of its disk that was taken after C last heard from it and before the move. Or the arbiter starts on any image from before the move, and no peer in any shard shows that to be old.
`TestDiskThatGoesBackUnseenHidesNoConfirmedWrite` shows it, and is expected to fail.

Take a second history, with no rogue and no lost disk: B crashes at the moment of the image, and starts again while the arbiter is down. B has the same disk in both. C has heard the same, since A may send it just what an honest server would.
So has every client on that side. Whatever they do in one history they do in the other. A fix must therefore **confirm nothing after any crash of a holder, for as long as the arbiter is silent**.
Likewise an arbiter that has crashed could never replace a holder that was dead by then. A rogue arbiter could use the first after every crash, and a dead one would stop confirmations in all of its shards.

**We built that too.** Every start asked, but for the first and one with the token of a planned stop. It passed the test above. But it failed five others, in which a server restarts while the arbiter is down and the shard must go on confirming or moving.
And it broke a promise in 1 of 1,000 seeds of the simulator: with a silent rogue as the arbiter, a healthy holder that had once crashed could not approve its own move, and the shard stayed on two copies.
In a union of four servers, one that is dead becomes the arbiter of every shard, so any other crash would stop all confirmations for a day. It was not kept, and is what is left to try if that price is accepted.

We also weighed letting C decide, and wait only if it had been out of touch with B for about `absence`. That is not safe. A drain or an eviction moves a seat within seconds, A can keep a consent from an earlier absence, and a C that has restarted does not know how long it was away.
Nor is it enough: B can approve the rival without joining, and `TestLeaverApprovesAMoveWhileTheArbiterIsAway` needs just that of a server that has been away for so long.

Having more outside witnesses store each move before it counts would let any few of them answer for the arbiter. It takes seven firms to survive one that is silent and one that forgets, and was not built.

The answers also count for less if the firms replace the arbiter during that same partition. The new one answers B without knowing what the old one approved, and the old one keeps what it has handed over only in memory. Nor is a replica in doubt if its disk is empty and a waiver in that partition has made its old signatures void. See [L41](bug-l41-new-arbiter-ends-a-doubt.md) and [L42](bug-l42-waiver-ends-a-doubt.md), which have tests. The fix also led to [L40](bug-l40-doubt-ends-too-soon.md) and [H64](bug-h64-feigned-doubt.md).

A rogue can also keep a certified move until B has been refilled and has heard the arbiter. The move then stops the shard until a waiver. `TestMoveThatIsWithheldUntilItsSignerIsRefilledLosesNoWrite` finds no write lost.

**Meanwhile.** Take copies with `ledgerwatch backup`, which marks them. Start a server on any other image only when it can reach the rest of the union.
