# H36: a witness gave up reads that it had replayed and committed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The black-box check found it in `farewell`.

**How it showed.** One replica was down, and the leader was rolled back. The replica that had been there all along told clients that hundreds of true reads were lost. `Confirm` failed for them.

**The cause.** Since [L15](bug-l15-confirmed-by-a-lost-disk.md) a witness holds a commit back until its other peer is seen to agree. It keeps 16, and made room by dropping the newest, for which the next one stands.
But a commit of a stream that opened blank stands for nothing before it. All of the old line after the fifteenth commit was then left with none.

**The fix.** A commit is dropped only for a later one of the same run, as long as there is such a pair (`internal/witness/report.go`).

**Test.** `TestReadsThatAWitnessHasCommittedOutlastTheirLeadersDisk`.

**The cost.** None. A server that opens 16 streams while its commits wait can still have the oldest dropped.
