# H112: an admission of loss cost reads that a witness had replayed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: What a witness has replayed can be verified by a client's signature, whatever the server admits.

**How it showed.** A leader lost its disk. A witness had replayed its last reads from the feed, and lacked only a signature on them, which the client held. They were given up.
One test of a crash loop lost six reads so, before it began to count.

**The cause.** The witness keeps such an unsigned end, but looked for an admission of loss first. It asks for that as soon as it sees the new stream, and so had it before the client's report.

**The fix.** A lost position that was replayed waits for its signature (`internal/witness/report.go`). If one comes that disagrees, the feed was false, and the wait ends.

**Tests.** `TestReplayedReadIsConfirmedThoughItsLossIsAdmitted`, `TestReadIsGivenUpIfItsLostLogWasFedFalsely`.

**The cost.** After a false feed, receipts are given up a round of reports later.

**Not tested.** An admission may come before the witness has taken up the new stream. The replay is then not yet kept as an unsigned end, and such reads need a [sequel](bug-h102-reads-of-a-lost-stream.md).

**Attacked since.** The admission came from the other witness while the leader was down. The read waited, and was confirmed once the leader was back on an empty disk. That test is not kept.
