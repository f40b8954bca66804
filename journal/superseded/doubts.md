# Who would know of a move

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: One rule in place of the first fix of [L27](bug-l27-a-forgotten-move.md), which left [L41](bug-l41-new-arbiter-ends-a-doubt.md), [L42](bug-l42-waiver-ends-a-doubt.md), [L46](bug-l46-waiver-leaves-out-the-signer.md) and [L47](bug-l47-former-arbiter-forgets.md).

A is a rogue, and forks across a partition. On the near side A and B replace C by D, the arbiter X approves, and writes are confirmed. On the far side C knows nothing of that.
The far side must confirm nothing, and make no rival move. B prevents both, since it is needed for a confirmation, and B and X each sign only one move. That fails if B or X forgets, or if a waiver does without B.

## The rule

1. **A server that cannot show that its disk is current doubts.** It shows that by a *stamp*: a name that is both on its disk and in the machine's memory, in `--run-dir`.
   It changes both in any batch that signs a move, passes one on, learns an amendment, or gives one of its shards a new roster. The number of [the last synced batch](bug-l126-waiver-beside-a-disk-with-its-stamp.md) is kept beside it. So a crash of the process begins no doubt. A reboot, an empty disk, a backup and any older image do.
2. **Every holder doubts after a waiver that leaves out a holder.**
3. A replica in doubt serves, but confirms nothing and signs no move. An arbiter in doubt approves, passes on and hands over nothing that depends on a holder which it has not heard.
4. **A doubt ends only on the word of those who would know, on a proof against an arbiter, or after `grace`.** An answer counts only if both sides know the same amendments, and the same rosters of the shard.

| Who doubts | Whose word it needs |
|---|---|
| A holder, of its disk | The arbiter's, and that of every *former*, even one that is in doubt itself |
| The holders, of a waiver | Every former from before the waiver must hand over. Of its three holders any two will do |
| A former holder, to hand over | That of the other two, unless it has had both its peers' since its disk was last in doubt, and before the waiver. It also [answers for the writes](bug-l96-waiver-leaves-out-the-last-honest-copy.md) |
| An arbiter, to approve or pass on | The leaver's, or [that of all three holders of an earlier roster](bug-h93-arbiter-waits-for-a-later-holder.md) since the last waiver |
| A former arbiter, to hand over | That of each holder of its roster, unless that one is exposed |

A former (`charter/formers.go`) is an arbiter that an amendment or a waiver has put out of office within `grace`, or a holder from before a waiver. If that waiver has missed any moves, each holder [of any of their rosters](bug-l115-leaver-of-a-second-missed-move.md) that it leaves out counts as a *successor*. So does [an earlier leaver](bug-l180-leaver-of-an-unfilled-move.md) count as a former, for a holder whose log ends before its move.
It *hands over* by answering once it knows that amendment. A successor first waits until two holders have all that its copy has, and [gives way to none](bug-l49-missed-successor-gives-way.md) meanwhile. Holders ask for that at once, and keep it on disk, so the former can then be switched off.
A holder with an empty disk takes it from both its peers together. It takes [the word of two firms](bug-h72-empty-disk-waits-for-the-long-gone.md) that an amendment is `grace` old. A restore leaves no formers, since it may lose any write.

## Why it holds

Suppose one rogue firm, one disk lost or rolled back, any partition shorter than `grace`, and any amendments but a restore. Take a move M from a roster, after which a write is confirmed.

- If the leaver or an arbiter is the rogue, both stayers are honest, there is no fork, and the one that has kept its disk stops the old roster. So a proof against an arbiter ends a doubt.
  A waiver may leave that stayer out. So [two of the old holders must then hand over](bug-l46-waiver-leaves-out-the-signer.md#if-the-arbiter-is-the-rogue), which no proof against an arbiter spares.
- If the leaver approved M, it knows of M, and confirms nothing under the old roster. Should it forget, it joins only by B's grant. Under a waiver it knows that the waiver has missed M, and waits for D.
- Otherwise B and some arbiter X have signed M, both are honest, and X stored M first. **If B forgets,** its stamp is gone or newer than its disk, so it doubts. X remembers, and is the arbiter or a former.
  X answers only once B knows M. B's log is then outside the roster, or a waiver has missed M and B waits for D.
- **If X forgets,** B remembers. A rival must replace B, and so needs B's word to X. A waiver that leaves B out needs X to hand over, which needs B's word too.
- **If nobody forgets** and a waiver leaves B out, the holders wait for X.

An arbiter's word is good for one roster only: it may be the rogue, and a later roster that B has forgotten may seat it. With the word of both peers it is good for all later ones (`TestArbitersWordEndsNoDoubtOfARosterThatSeatsIt`).

An answer stays true. An arbiter that knows of no move and is still in office can approve one later, but that roster confirms nothing without B. A former approves nothing once it knows that it is one.
Two servers that both doubt do answer each other: only one of them has lost anything. So a power cut of the whole union costs a second, if all come back.

A leader's replies are confirmed by the other two, so its pings name its doubts. A follower takes a process that has not yet pinged it to be in doubt. It also asks the arbiter for itself, after it has first heard the leader's stream, so a [feigned doubt](bug-h64-feigned-doubt.md) costs a second.
For `grace` after a waiver, though, [only the leader's own word will do](bug-l171-leader-in-doubt-is-left-out.md).

## What it costs

Serving waits only [once a move is known to be missed](bug-w33-plain-reads-after-a-missed-move.md), and `grace` does not end that. Confirmations and moves wait for up to `grace` if a reboot, a lost disk or such a waiver meets a server that is needed and silent ([H66](bug-h66-silent-arbiter-after-a-lost-disk.md)):

- A holder reboots while the arbiter is down, or within `grace` of the eviction of an arbiter that never handed over.
- A seat moves after a holder's reboot, and the new arbiter has been [silent since then](bug-l128-displaced-process-in-a-later-roster.md).
- The arbiter reboots while a holder is gone. A waiver then refills the seat, but the shard confirms nothing. So it is if the arbiter is down as well as that holder.
- A waiver replaces two dead holders, or one beside a reboot or a lost disk ([H95](bug-h95-waiver-waits-for-a-dead-holder.md)).

**No amendment ends the wait.** `status` names the server, and the remedy is to start it. It may be evicted, and it may be on an empty disk, unless the other disk was truly lost too.

Each move costs its signers and holders a small file in `--run-dir`. There are four more kinds of row, and `RosterAsk` has more fields. While a former is silent, each holder sends three small frames a second.

## What was tried against it in vain

- **To forget a move from a waiver's own roster,** after peers have answered for the one before, or before the leaver has seen the new stream. Nobody joins under a waiver without the leaver's grant, so that one knows of the waiver, and shows the loss.
- **The stamp's file,** by reading. It changes before the sync, so a crash between the two only begins a doubt, as does a full or emptied directory. A server that cannot delete it stops. Its name has the union and the key.
  A backup has no stamp. The unit keeps its directory through a crash, and the container's is the host's.
- **Random histories, with a rogue.** In 2,850 scripted runs, the last 1,500 with no waiver that knew of the move and left out a holder, a write was confirmed after one or two moves on the near side. The far side then had reboots, drains, evictions and waivers, and one signer's disk went back, often several times.
  The rogue told everybody that all had handed over, and that every amendment was `grace` old. No read that missed the write was confirmed, but for ten cases of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md), which has since been fixed. The runs do catch an arbiter that needs no leaver's word, and one firm that settles an amendment.
- **Random histories, with none.** In 1,550 runs of reboots, power cuts, drains, waivers, stalled moves and at most one lost disk, the shard confirmed again within two minutes of the last fault.
  Neither kind of run is kept as a test. Formers wait in no circle, since each answers whomever it awaits itself (`TestFormerArbitersWaitInNoCircleAfterWaiversAndAReboot`).

## What we did not build

| Idea | Why not |
|---|---|
| A move counts only once two of three outside witnesses have stored it, and any two end a doubt | It would survive one silent arbiter in a union of six firms or more, and is what is left to try. But the three change with the amendments, so each needs its own handover. A rogue would skip the step unless the move carried their signatures, so the format of moves, and both verifiers, would change. And each would have to [ask the stayers again](bug-l50-a-withheld-move.md) when it ends a doubt. |
| An eviction ends a doubt if the arbiter's own firm signs it | A signature on an amendment says nothing of rosters, and a silent rogue would not give one. That firm can start its server instead. |
| The stamp changes with every batch | It changes before the sync, so most crashes under load would begin a doubt. The number of a batch is noted after the sync instead. |
