# H226: the end of a leaver's stream was not replayed, though it came back

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed for a leaver that is back within 30 s. [H227](bug-h227-leaver-that-returns-late.md) is what is left.

**How it showed.** Found by the tester who checks every promise, on real processes. A follower missed the leader's last replies. The leader was cut off until its seat had moved, and then so was that follower.
Both came back with their disks, and gateways had given up one to three true results.

**Cause.** A trace at the gateways showed that each of those results, 7 of 7, was the answer to a request for a history, on which listings and exports rest too. Plain reads and writes are looked up after a move.
Such an answer names a root, which only a replay checks, and its sequel fails once any key of the shard has changed. Two things kept the replay from happening:

- A witness that was seated after the leader had left said at once that its stream was gone. One that had stayed would have waited for 30 s.
- A leaver opens blank within milliseconds of its return. Its witnesses turned to that stream, and dropped the end of the old one, which they had just been shown. A test shows this with only one move.

**Fix.** The new witness waits as long as the other would (`internal/witness/report.go`). And a witness replays what it has been shown of a leaver's stream before it turns to the next, for up to 10 s (`internal/witness/audit.go`).
Signatures on the next stream are kept and compared meanwhile.

**Why no stale read passes.** Both parts only wait. A witness does what it would have done had the client's report, and the leaver's opening, been slow on their way. What it takes to confirm a result is unchanged, and so is [the cut](bug-w29-stale-read-is-confirmed.md).
For the same reason this does nothing for [H107](bug-h107-reads-of-a-stream-that-a-stayer-never-saw.md), whose reads are beyond the cut.

**Test.** `TestLastResultsOfALeaverAreReplayedWhenItReturns`.

**Cost.** If a leaver never returns, its receipts that pass to a witness which was seated later are looked up 30 s later than before. That includes writes. A leaver's next stream is replayed up to 10 s later.

**Attacked since.** In tests, with a rogue leaver. It could make the new wait endless and stay trusted, which was [H240](bug-h240-leaver-that-shows-no-stream.md). So could one that was suspected, which was [H241](bug-h241-suspected-leaver-that-keeps-talking.md).
On real processes, with H240's fix, the three runs of two moves and their control broke no promise. That no stale read passes was checked by reading only.
