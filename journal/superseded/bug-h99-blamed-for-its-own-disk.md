# H99: a server blamed its peers for its own disk

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A challenge's time runs only from when it has left, and only until its answer has come.

**How it showed.** `TestHTTP` failed once under the race detector, beside thirty other unions: its servers, whose `patience` is 1 s, suspected each other.
With 32 such tests on three cores that happens every time. We logged each suspicion there, and each slow batch. Batches took up to 1.8 s to sync, while their servers went on ticking. In 77 of 2,101 suspicions an answer had come already.

**The cause.** A member leaves out of a challenge's time any gap between its own ticks. But a server's frames wait until its batch is on disk, and it ticks meanwhile. So it could suspect a peer for a challenge
that had never left, and sign that it had tried that in vain. An answer that waited for a worker counted too, unless it was a segment.

**The fix.** Neither wait counts (`internal/dispute/deliver.go`). As before, one false answer ends that allowance for its challenge. [H100](bug-h100-two-answers-a-batch.md) is the other side's part.

A server that really gets no processor for `patience` is still suspected, and must be: nothing tells it from one that hides its log. Its answer clears it.

**Tests.** `TestServerDoesNotBlameItsPeersForItsOwnDisk` and `TestServerDoesNotBlameAPeerForAnAnswerThatWaitsForAWorker`.
`TestSuspicionOfSlowDisksEndsUnderLoad` and, on real processes, `TestLongSuspicionAmongHonestServersEndsUnderLoad` demand that such suspicion ends. That held before the fix too.

**The cost.** Suspicion comes later by the challenger's own time to sync, and to check one answer.

**Reviewed, with no new test.** A rogue cannot renew either wait. The first ends with the batch in which the challenge first left. The second ends with its first false answer, and a true one settles the challenge.
