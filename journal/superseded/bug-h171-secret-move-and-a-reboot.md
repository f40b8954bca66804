# H171: a rogue stops a shard with a move that a waiver has missed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. [The fix of W33](bug-w33-plain-reads-after-a-missed-move.md) caused it, and was kept, since that bug lost confirmed writes.

**How it shows.** In a test only. Found by a tester of that fix. The rogue is a shard's arbiter, and the successor of a dead holder. It approves that move and tells nobody, so the firms refill the seat by a waiver.
Within `grace` one stayer's machine reboots. The rogue then publishes the move, and falls silent. No disk is lost, but the shard answers no call until the rogue is evicted.
If it claims a copy instead, `status` names a waiver that seats it, even with no reboot. It can then withhold its join grant, until another waiver. No record is lost: an invented log was not taken, as no witness had certified it.

**Cause.** The new holder stops, as it never saw the move. A stayer does not, for as long as it is sure that it has lost nothing since it certified that move. A reboot ends that, and two stopped holders stop the shard.

**What was considered.** None of these was built.

| Idea | Why not |
|---|---|
| A stayer that has enacted the waiver stays sure through a reboot | Its disk may be one [that has come back](bug-l93-a-disk-comes-back-with-a-move.md), while another served under the missed roster. It would then answer reads that lack confirmed writes. And the rogue could wait for a reboot before the waiver |
| A silent successor stops nothing after a while | An honest one that has the only copy is silent too, while it is down |

**Meanwhile.** `status` names the server. An eviction ends the stop.

**Test.** `TestRogueSuccessorOfAMissedMoveStopsNoShardAfterAReboot`, which is expected to fail.
