# H18b: the log of a leaver that had lost its disk was never released

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A server with no seat is reminded of a lost stream too.

**How it showed.** Simulator seed 450: an honest server kept a shard's log for ever. Any member could have lengthened that by challenges.

**Cause.** The server had lost its disk after its seat had moved, and opened a stream below the lost one. Its witnesses went on following the lost one, and reminded only holders.

**Fix.** A witness that is asked to release such a stream shows the server its signature in the other. If the server has no copy, it opens blank above that (`internal/server/opening.go`).

**Test.** `TestLogOfALeaverThatHasLostItsDiskIsReleased`.

**Cost.** None.
