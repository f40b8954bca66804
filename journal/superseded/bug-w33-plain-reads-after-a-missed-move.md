# W33: after a waiver that has missed a move, plain reads lack confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed from the moment that a holder knows of the move, and the writes are no longer lost. Open for reads before that, for which no fix is possible.

**How it showed.** Found by the outside check of the promises. With real processes, and no rogue. A seat moved while its holder was cut off, and writes were confirmed. The successor went down, both stayers went back to disks from before the move, and the firms signed a waiver.
When the successor was back the shard confirmed nothing, as [it should](doubts.md). But it went on answering plain reads and histories that lacked those writes, and after `grace` they were lost. A rogue's fork can stand in for one of the two disks.
A second waiver that seated the successor beside two holders brought nothing back, and `status` then showed no trouble.

**The cause.** A doubt held up confirmations only, and lapsed. And a log that had gone on under the waiver won every election against the successor's.

**The fix** is in `internal/server/missed.go`. The evidence is the move itself, which three firms have signed, and the waiver, which names the roster that it replaces.

1. A holder that knows of both *stops*. It signs no result and completes no receipt, and after `patience` it leads no longer, so calls are refused at once.
2. That lasts until each successor has handed over, has a seat, or is exposed or evicted. `grace` does not end it, and nor does a restart. After `grace` a stopped holder lets nobody join unless a successor is seated, since a new holder would not stop.
3. A successor whose log shows the move keeps it until two holders have its newest write, however long that takes.
4. `status` shows the condition `missed`, and names a waiver that seats each successor which has a copy. No disk need be emptied. A holder whose log lacks that server's newest write gives way to it, once its replay shows the move.

**What a rogue can do.** It can keep its approval secret until a waiver has missed the move. So a holder does not stop if it certified that move and has lost nothing since, or if it has once been free of doubt under that waiver. Nor does it then give way.
Two such holders serve. Otherwise one stayer has lost its disk, has rebooted or was left out, and a silent or lying successor looks just like an honest one with the only copy.
The named waiver then ends the stop for one that claims a copy, and an eviction for one that is silent. Once the shard has gone on from the move with the server that the move seated, or with any successor, another's silence stops nothing.

**What is left.** Until some holder hears of the move, the shard serves without those writes, and confirms nothing. The arbiter tells them within a second if it runs and is in reach, and so does anybody else who knows.
If nobody does, all that the holders and the firms see is two lost disks and a silent arbiter. They see the same if no seat has moved and the arbiter is dead, or a rogue.
There a waiver must make the shard serve, so no rule can refuse in the one case and serve in the other. It is [P16](bug-p16-two-old-disks.md) with a move in it.

| Idea | Why not |
|---|---|
| After a waiver, wait for the arbiter before serving | One silent server would stop the shard for `grace`, with no remedy. A shorter wait only puts the same reads off |
| No waiver is signed until the arbiter has answered | The same. `status` now says to start every server first |
| The successor shows signed versions before anybody stops | Reads would stay wrong while it is down, although the move is known |

**Cost.** After a missed move the shard is stopped, where it used to serve. If the successor is gone for good, that lasts until it is evicted or started on an empty disk. Writes that were acknowledged before the move was known are undone by the second waiver, and none of them was confirmed.
A successor may keep its copy for ever. There is one more kind of row, and one more condition in `status`.

**Tests.** `TestPlainReadAfterAMissedMoveLacksNoConfirmedWrite`, `TestHoldersGiveWayToTheSuccessorThatAWaiverHasMissed`, `TestGraceEndsNoStopForAMissedMove`, `TestStopForAMissedMoveEndsIfTheSuccessorHasNothing`,
`TestRogueSuccessorOfAMissedMoveStopsNoShard`, `TestMissedMoveThatIsApprovedLateStopsNoShard` and `TestWaiverIsNamedForASuccessorThatTheCharterShowsToBeMissed`. `TestPlainReadBeforeAMissedMoveIsKnownLacksNoConfirmedWrite` is expected to fail. Some older tests [were replaced](replaced-tests.md#a-shard-that-stops-for-a-missed-move).

**Since then.** In seed 16928 a stop that ended by itself was logged as an error. It is now a warning, and an error once it has lasted for `patience`.

**Attacked since,** by a tester of this fix, on real processes and by tests. After one missed move the shard stopped, and the named waiver brought the confirmed write back. After two it could lose that, which is [L115](bug-l115-leaver-of-a-second-missed-move.md).
What a rogue can do after a reboot is now the open bug [H171](bug-h171-secret-move-and-a-reboot.md).
