# H80: a refill deleted the prints, and a rogue can withhold them

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly fixed. Two more fixes were built, and failed. No wrong answer is given.

**How it showed.** A replica that was refilled deleted its [prints](bug-w2-a-shard-that-went-back.md), and had them again only if a peer supplied them. If none did, it could not tell a client whether its log passes through an older point.

**The fix.** Prints stay in the [spare](bug-l37-history-freed-with-the-old-copy.md) with the versions, until none is missing, or for `history`. The replica takes a row from there if its hash is the one that it seeks.

**What is open.** Rows are checked from the newest back. If both honest replicas are refilled, and only the rogue has the rows since the old copy, it can withhold those. The older ones then cannot be tied to the log.
A client whose last point is among them has no two firms' word, and waits. Its calls say so, its gateway's `status` names the shard (`TestAShardIsNamedWhileNoTwoHoldersKnowAPoint`), and a waiver ends that. To trust the spare unchecked would vouch for a branch that may have been given up.

A rogue cannot bring this about alone, since a refilled replica asks both peers. The second honest disk must be lost before the first has fetched its rows, during which `status` counts that replica as recovering.

**What was tried.** In the test's run the log has nine rows. At the end the rogue has all nine, seat 1 has the first three in its spare, and seat 2 has none. Nobody has a stride.

- *Install no snapshot until its rows are in hand.* This was built. The first refill then never ends, so the second loss makes the whole shard wait for a waiver. That is the same remedy as now, but all clients wait for it.
- *Answer from the spare, unchecked.* This was built. Seat 1 then vouches for the point, and the client still waits: it needs two firms, and seat 2 has nothing. So it does not help even at the price of being unsafe.
- *Let the check of descent supply the tie.* Rows can be worked out from strides. But a blank replica follows those back only to its peers' commits, the older ones have been dropped by then, and the rogue could withhold them as well.
- *Keep the old copy for longer.* It is kept already. The rows that are missing came after it.

**Why no fix serves that client.** The rows since the old copy are on no honest disk, and a hash does not give them back. Without them the honest replicas see the same if the shard has kept the client's point, and if it
[went back unseen](bug-p16-two-old-disks.md) and went on. Every row's hash could be put in the replicated state, for a snapshot to bring. That would tie the spare's rows, but a point after the old copy would be just as unknown. It was not built.

**Tests.** `TestRefilledReplicaTakesPrintsFromItsOwnSpare`. `TestClientIsServedAlthoughARogueWithholdsAStretchOfPrints` is expected to fail.

**The cost.** The disk has the prints twice until they are fetched again. While any is missing, the spare's versions stay too.

**Seen with no rogue.** At seed 1000140 of the simulator two holders each lose their disk twice, in turn. All three then say that they lack the print of a returning client's point, and it is not served. Why the third lacks it has not been traced.
