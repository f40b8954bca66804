# A43: a rogue could keep an honest server's trace overdue for ever

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. No segment is traced twice.

**How it showed.** An honest server's second process had gone on unheard for 16 segments, which take four seconds to trace. Another firm brought a witness one more of its signatures each second.
After 20 s the witness [suspected the server](bug-a27-long-invented-run.md), though it had met every challenge at once.

**Cause.** Each new signature had the whole run traced again. So some signature always needed a trace, and that is what the limit counts.

**Fix** (`internal/witness/trace.go`). A witness remembers the hashes at which the segments of a finished trace begin. A segment that begins at one of them has the same log before it, and needs no trace.

**Test.** `TestSignaturesOfATrueRunThatComeOneByOneFrameNobody`.

**Cost.** Up to 32 KiB of memory for each stream audit that has made a trace.

**Limit.** A witness remembers 1,024 segments of one server's shard, until it restarts.

**Attacked since.** Signatures that came oldest first made the traces take twice as long: [A64](bug-a64-signatures-oldest-first.md).
