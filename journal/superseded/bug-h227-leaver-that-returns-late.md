# H227: true histories are given up if their leader loses its seat and returns late

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. No write is lost, and no answer is wrong.

**How it shows.** Found by the developer who fixed [H226](bug-h226-end-of-a-leavers-stream.md), in a test. A leader answers a request for a history, a listing or an export while one witness is behind.
It loses its seat, and is away for over 30 s. The result is given up if any key of the shard has changed, although the leader still has its log. Plain reads and writes are looked up, and confirmed.

By reading the code, the same happens within that time if the leaver's mark for the end of its stream is lost, or if it is seated again before the witness has replayed any of that stream.

**Cause.** Such a result names a root, which only a replay checks. A witness cannot tell a leaver that is slow to return from one that has lost its disk ([H102](bug-h102-reads-of-a-lost-stream.md)), and stops waiting so that the other receipts can be looked up.

**Test.** `TestLastResultsOfALeaverAreConfirmedThoughItReturnsLate`, which is expected to fail.

**What was weighed.** None of these has been built.

- To look the result up like a plain read would confirm a root that no third firm has checked.
- The client could keep only these results for `grace`. `Confirm` would then wait for a day after a leader has died for good. The witness would also have to replay a stream from before a blank opening, which it does only for a holder.
- The witness could work the root out from its own history. It has no way to take its records back that far.

**What to do.** Ask for the history, the listing or the export again.
