# H283: nine processes that write with one key get unknown outcomes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what is left of [H8](bug-h8-closed-sessions.md). No answer is wrong, and no write applies twice.

**How it shows.** Found by a tester of the clients, on real processes. Of 600 writes through nine gateways with one key, 43 had an unknown outcome, and through twelve 146. Through eight none had.

**Cause.** A shard keeps eight sessions for a client. Each new one closes another, whose next write may have applied before, for all that the client can tell.

**Why it is open.** The table is in every checkpoint, so it needs some bound, and another one would take new rules. No fix was tried. The guide, the Go client's documentation and the error now name the limit. Give further processes keys of their own.

**Test.** `TestNineWritersWithOneKeyAreAllAnswered`, which is expected to fail.
