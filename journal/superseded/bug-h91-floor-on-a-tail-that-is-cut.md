# H91: under a waiver, a floor named a tail that was then cut off

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The [cut of a tail](bug-l23-a-tail-wins-under-a-waiver.md) brought it about.

**How it showed.** Seed 15606 of the simulator, at 04a8ca4. A rogue forked. It committed one branch with one honest replica, and had the other acknowledge a tail of a later term. The firms replaced it by a waiver.
All three replicas joined, each was below its floor, and the shard never had a leader again.

**The cause.** The second replica gave its join grants first, and their floor was the end of what it had acknowledged. Then it joined, and cut that tail off, as it had gone past the other's anchor.
No log reached the floor any more. A proof against the third seat would have had it replaced, but that seat now had an honest holder.

**The fix.** Under a new waiver, a replica that would cut its tail joins before it answers any request to join (`internal/server/yielding.go`). It can tell from its replays of both peers, so one
with any uncommitted entry waits for those. No floor is lowered, and the rules are unchanged.

**What is left.** Two replicas that would both cut would wait for each other. So they answer at once, as before, and a rogue that keeps its seat can pose as the second. Both tails are then gone, so a second waiver should end the wait. No test shows that case.

**Test.** `TestTailThatIsCutUnderAWaiverIsNobodysFloor`.

**The cost.** After a waiver, a request to join may have to be sent again.

**Attacked since.** The rogue kept its seat, on a disk with the same tail (`TestTwoTailsThatAreCutUnderAWaiverLoseNoWrite`). Its fork was proven, and the shard served the write after one waiver. So that does not show the wait either.
