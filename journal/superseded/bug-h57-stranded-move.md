# H57: a rogue that stays in a move can stop the shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The stop is open. `status` names it, with a waiver that ends it. A fix for each half was built, and each gave a wrong answer after one fault.

**How it shows.** An honest replica's seat is being moved. The rogue stays, lets the move be committed, and certifies nothing. It then falls silent, or is exposed. Both honest replicas run and reach each other, and the shard serves nothing.
`status` took that for a failed election, and advised restarts. If the honest stayer led and nobody called, it said nothing at all.

**Cause.** A stayer that has committed a move no longer hears the leaver. So the rogue is its only peer. And a leader counted that leaver as a follower.

**What is fixed.** A leaver is no follower. A stayer whose other peer is exposed or evicted gives the reason `stranded`, and `needed_amendment` has a waiver that keeps every seat. That calls the move off, and both seats then move by themselves.
No write is lost, as the honest stayer has them all. A rogue that is only silent shows as `unreachable` or `election`, whose remedies end in a waiver too.
A replica that waits for an evicted server's join grant is `stranded` too. The advice there had been to restart that server.

The rogue can also let the move take effect, and fall silent then. The successor needs its grant to join, the leaver is outside, and the honest stayer is alone. That is the second half.
The rogue chooses its moment, so to mend one half would gain nothing against it.

## The stayer goes back to the leaver

We built a local event by which a stayer hears the leaver again, 20 s after the mark. The first marked test then passes. But one lost disk undoes an acknowledged write, with no rogue:

1. The arbiter approves the move. A partition keeps that, and the other stayer, from the first stayer and the leaver.
2. Those two acknowledge a write. Of the new roster's holders, only that stayer has it.
3. It loses its disk. The other stayer and the successor refill it, and the key has its old value.

A rogue stayer could do the same on purpose, and leave no proof. Until step 3 the two see just what they see beside a silent rogue, so **no rule that asks only them can tell the runs apart.**
To go back only with a proof against the other stayer would pass the marked test too. But a rogue need never give cause for one.

## The successor joins on one grant

We built that for a successor's first stream, with an empty log, on the grant of a stayer that has joined. The second marked test then passes. Each of these faults, alone, then gives a stale read, with no fork:

| Fault | The run |
|---|---|
| The successor loses its disk | It joins one stayer, and they acknowledge a write. Empty again, it takes itself for new, and joins the other. |
| The successor is the rogue | It has a process for each stayer, and each pair serves. |
| A stayer is the rogue | After the mark its second process joins, and goes on with the honest stayer. The first has a correct run, and has the mark. It grants, and the successor follows it. |

A move that named the successor's one stream would stop the first two. It would not stop the third, where the successor is honest, new and the one named. That sees a true certificate, one stayer with a correct run,
and silence from the other, just as beside a silent rogue. So **no rule that rests on one grant and the certificate can tell the runs apart.** Nor would it help to name the stayers' streams there, since the second process can join after both have signed.

## What is left to try

Neither argument shows that no fix exists: with the arbiter there are four servers, which is enough to agree beside one rogue. This is on paper only.

- **The leaver serves again on the arbiter's promise** not to approve, and itself approves only once both stayers have all that it helped to commit. A rogue arbiter that approves after all does no harm by itself, while the successor needs both grants.
  The promise must outlast the arbiter's disk and pass to the next arbiter, and a leaver that then dies leaves a move that only a waiver ends.
- **The successor joins on one grant and the leaver's word** for which of that stayer's streams it last heard. The move names the successor's stream, and the stayer grants only if it has heard no other in that seat.
  The leaver gives no such word once it has served again.

Both are needed. Together they change a move's format, the rules and [who would know of a move](doubts.md). A mistake there loses writes, while this bug only makes the shard wait, and say why.

**Tests.** `TestStatusNamesAMoveThatAnExposedStayerHasStranded`, `TestStatusNamesAShardThatWaitsForAnEvictedServersGrant`, `TestWaiverIsNamedForAStrandedMove`. `TestShardServesAlthoughARogueStrandsAMove` and `TestShardServesAlthoughARogueKeepsASuccessorOut` are marked as expected to fail.
`internal/server/stranding_test.go` has the four runs above. Each passes now, and ends in a stale read with the fix that it is aimed at.

**Cost.** One more reason in a `Status` frame.
