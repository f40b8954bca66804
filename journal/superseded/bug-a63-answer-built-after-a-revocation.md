# A63: a revoked client was shown a write from after its revocation

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. The asker's standing is looked at again when its turn comes.

**How it showed.** In an attack on [A48](bug-a48-proof-leaves-after-a-revocation.md). A client delivered eight audit challenges just before it was revoked. They were answered one at a time, and the later answers had a key that was written afterwards.

**Cause.** Its standing was looked at when a challenge came. But an answer has the segment as it is when the challenge's turn comes.

**Fix** (`internal/server/defence.go`). A demand for a log is dropped if its asker may no longer audit that shard by then. That goes for an evicted witness's requests too.

**Test.** `TestAnswerThatWaitsForAWorkerShowsARevokedClientNoLaterWrite`.

**Cost.** None.

**Found by** a tester of the fix that is named above.

**Attacked since.** By reading only. The door had already demanded the same standing of these askers, so nobody else loses an answer.
