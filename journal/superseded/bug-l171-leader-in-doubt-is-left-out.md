# L171: a leader that was in doubt did not answer for the writes that its followers confirmed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md).

**How it showed.** A tester of that fix named the case as untried. A developer showed the loss in a test, as follows. Another tester showed it on real processes with no rogue: the leader died in doubt, and both followers then lost their disks.

1. After a waiver C leads, and stays in doubt, since the former arbiter's answers do not reach it. Its followers have had theirs, and confirm a write.
2. C is cut off, B loses its disk, and a second waiver leaves C out. The rogue A shows a copy from before the write.
3. C returns, and says that the shard has all its writes. A read that misses the write is confirmed.

**Cause.** A holder that has been in doubt since a waiver has confirmed nothing, so it answered only for the writes from before that. But a leader's results are confirmed by the other two.

**Fix** (`mayBeHeldBack` in `internal/server/doubting.go`). For `grace` after a waiver, a holder confirms no result of a peer until that peer's ping, under the same charter, denies any doubt. The arbiter's word does not stand in for that.
The batch that sends such a ping has noted that its server answers for all its writes again.

Its developer then found a way round: once a move has taken that leader's seat, the stayers confirm its results. So a server that a move takes from a waiver's roster answers for its whole log (`noteLeftAfterWaiver` in `internal/server/lastcopy.go`).

**Tried first.** A leader in doubt answered for all that it had committed. That closed the loss too. But the waiver that `status` names after a missed move then stopped the shard again, with no rogue, for writes that were never confirmed. Two older tests failed, so it was dropped.

**Cost.** In that time confirmations wait for a leader that cannot end its doubt, though its followers can. That includes one that has died in doubt, until it returns or is replaced. A rogue can feign a doubt ([H265](bug-h265-feigned-doubt-after-a-waiver.md)). No format changes.

**Limit.** Like every doubt, the wait ends after `grace`.

**Tests.** `TestWaiverThatLeavesOutALeaderInDoubtLosesNoConfirmedWrite` and `TestLeaderThatLeavesInDoubtLosesNoConfirmedWrite`, which each lose the write without their part of the fix, and `TestWriteOfALeaderInDoubtIsConfirmedOnceThatDoubtEnds`.
On real processes that tester's write is no longer confirmed while the leader is dead. Its control, in which the leader's doubt ends first, still keeps the write.

**Attacked.** By another tester, on real processes with no rogue. No shard waited for good. `Confirm` came back when the leader returned from a cut, a crash, a reboot or a lost disk, and when a move, a waiver or an eviction took its seat.
It also came back after each of 54 rounds of random kills, cuts and moves, with 41 waivers, in which no confirmed read was stale.

The limit above did lose a confirmed write. The leader died in doubt, `grace` ended, its followers confirmed its write and then lost their disks, and a waiver replaced it. The fix of [L188](bug-l188-leader-is-waived-in-doubt.md) closed that.
At 93e813c2 the write was still lost, in three runs of three, if a waiver in between kept that leader and replaced a follower, and the leader learnt of it but reached no holder.
