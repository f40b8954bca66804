# H255: the reads that a dead server had signed waited too long for the third replica's word

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. [H256](bug-h256-reads-of-a-waived-signer.md) was what remained.

**How it showed.** A developer saw `TestLongAWaiverEndsTheWait` fail on real processes, and then in 4 runs of 20 side by side. At c1191550 three of 16 such runs did not pass either.
A follower is killed, the other follower about a second later, and a waiver replaces the first. One or two true reads were given up.

**Cause.** After a waiver, a read that the replaced server has signed counts only if the third replica confirmed it before that, or if its key is unchanged ([W29](bug-w29-stale-read-is-confirmed.md)).
A client reports a receipt after 0.9 to 2.4 s, and by then the third replica had crashed too.

**Fix** (`internal/session/reports.go`). When a connection closes, the client reports to the witnesses of that server's shards at once, and every 100 ms for a second. What counts as confirmed is unchanged.

**Tests.** `TestReadThatADeadServerSignedIsConfirmedAtOnce`. The test on real processes is unchanged, and then passed 16 runs of 16 side by side.

**Cost.** Up to ten more reports to each such witness, at most once in 10 s for each server.

**Attacked** by another tester, by reading and on real processes, with one shard. Each follower in turn was killed a second before the other, and replaced by a waiver. In a third run all three holders were restarted twice.
No read was stale or given up. The old program was not run beside it. By reading, a connection that had already closed in the last 10 s hurries nothing, which leaves H256.
