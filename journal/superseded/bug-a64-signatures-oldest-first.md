# A64: signatures that came oldest first had an honest server suspected

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A witness also remembers where a traced segment ends.

**How it showed.** In an attack on [A43](bug-a43-a-true-run-traced-for-ever.md). An honest server's second process had gone on unheard for 60 segments, which take 15 s to trace. Another firm brought a signature from each, oldest first and two a second.
The tracing took 30 s, and the witness suspected the server for the last 10.

**Cause.** The witness remembered only where traced segments begin. So to tie each new segment it asked for the one before again.

**Fix** (`internal/witness/trace.go`). It also remembers the hash at the checkpoint that closes such a segment, which its replay has checked. A segment that begins there needs no trace.

**Tests.** `TestSignaturesOfATrueRunThatComeOldestFirstFrameNobody` tries eight paces, of which two failed. `TestTracedRunExcusesNoInventedOne` shows that a lie still goes on the record.

**Cost.** None.

**Found by** a tester of the fix that is named above.

**Attacked since.** By reading only. A remembered end excuses only what a trace back to that segment would have excused.
