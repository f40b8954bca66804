# L139: a successor that missed its leader's pings confirmed in spite of that one's doubt

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L128](bug-l128-displaced-process-in-a-later-roster.md).

**How it showed.** The developer of that fix named the case as untested. Another developer found the loss, in a test and not on real processes.

1. B runs twice, beside the rogue A. Its second process has not reached the next arbiter. It helps to give C's seat to D, and is then in doubt.
2. D already exchanges pings with B, as two servers do that share another shard. It misses B's pings just after the move, but gets its other frames.
3. A hands B the lead. B answers a write, and A and D confirm it, within two seconds of D's catching up.
4. A has B's first process certify another move, which the next arbiter approves. A confirmed read then misses the write.

**Cause.** Witnesses hear of a leader's doubt only in its pings, which list just the shards that the two share. D takes the last ping (`internal/server/doubting.go`) for a denial, though it was sent before D had the seat.
The older doubts begin with a new process, whose first ping is awaited. This one begins with a roster.

**What is not shown.** The test drops the pings by hand, and has B and D exchange them with no second shard. Pings and log messages share a connection, so on a real network it would take one that breaks, or a queue that overflows, just then.

**Fix** (`presumeDoubts`). Under a new roster a holder takes both peers to be in doubt, until it has a ping from the same charter, or has asked the arbiter itself. It stores that.

**Cost.** The first confirmation after a move or a waiver waits for one of those.

**Tests.** `TestSecondProcessWhosePingsAreMissedLosesNoConfirmedWrite`. `TestSecondProcessThatLeadsInDoubtLosesNoConfirmedWrite` is the same with no ping lost.

**Attacked** by another tester, by reading and by tests, and not on real processes. Its test fails without the fix.

**A gap that this found.** A holder with records presumed nothing if it first learnt of the roster from its charter file, at a start. In a test a stayer was restarted so, as planned, and got none of its leader's pings afterwards.
It confirmed a write although that leader was in doubt. It did not when it learnt of the move while running, or after a crash, when it did not join. No lost write has been shown: the rogue would have to be the successor,
and no way was found for that one to keep the first process level. `keepUp` (`internal/server/roster.go`) now presumes whenever the log's roster is not the charter's (`TestPingFromBeforeAStartOnANewRosterDeniesNoDoubt`).

**That change was attacked** by another developer, by reading and by tests, and not on real processes. It held. A stayer was started on a move or a waiver after a crash, a reboot, a planned stop, a stale farewell, a backup and an empty disk,
and crashed once more, with no ping and no arbiter. It doubted its peer throughout (`TestNoWayOfLearningARosterLetsAnEarlierPingDenyADoubt`). Without the change ten of the twelve cases fail, all but the empty disks.
By reading, no ping names a charter before its sender has reviewed its doubts under that one, and the presumption is in the batch that logs the roster.
