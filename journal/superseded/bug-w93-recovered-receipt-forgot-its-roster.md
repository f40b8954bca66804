# W93: after a client's restart, an old move let two firms have a stale read confirmed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A receipt keeps its roster's number on the client's disk.

**How it showed.** Suspected by a tester of the client. Shown by a tester of [W76](bug-w76-stale-read-of-an-earlier-run.md), with a scripted test, and not on real processes.
A shard had once had a move. Two firms then signed a stale read beyond the end of the log, and the leader lost that log. The client restarted, and the honest witness's lookup confirmed the read.

**Cause.** A lookup cannot show that a read was recent, so a client takes one alone only for a receipt from before a move. A receipt on the shelf had its roster's number. One of the last seconds came back with the number 0, before every move.

**Fix** (`internal/session/receipts.go`). The number is stored beside the signers.

**Test.** `TestAnOldMoveConfirmsNoStaleReadOfAnEarlierRun`.

**Cost.** A byte or so for each stored result that changed nothing, and eight for each receipt in memory. A record that has signers but no number is dropped as malformed; no release has written one.
A true read of an earlier run is now given up if its log is lost, as it always was in a shard without moves.

**Attacked since.** By reading only. Both forms of a stored receipt, in the spool and on the shelf, keep the number.
