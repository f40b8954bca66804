# H174: a former arbiter named a process whose disk was lost, and no seat moved

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It came with the fix of [L94](bug-l94-displaced-process-speaks-for-a-move.md).

**How it showed.** Found by a tester of that fix, on real processes and with no rogue. The arbiter was drained, and kept running. A holder lost its disk and was refilled, and then another died.
The seat did not move, and the shard confirmed nothing. `status` asked for two servers that were both up. That would have lasted for `grace`.

**Cause.** The former arbiter still named the process that had last asked it in doubt. The refilled disk had not lived through that one, and had asked only the new arbiter. So it neither spoke for the move nor took the handover.

**Fix** (`internal/server/displaced.go`). A disk that has asked a later arbiter in doubt, under the same roster, disregards the asker that an earlier one names.
With one arbiter that question would have replaced the note, so no process speaks that could not have done so then. The stream that a leaver has named still counts.

**Test.** `TestFormerArbitersNoteHoldsUpNoMoveAfterALostDisk`. The run on real processes failed three times of three before the fix, and passes with it. It also passed with no lost disk, or with another server drained.

**Cost.** One more row for each shard and arbiter.

**Attacked.** Another tester read it, and ran the case again on real processes, with no new attack.
