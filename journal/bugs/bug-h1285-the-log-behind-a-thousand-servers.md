# H1285: the council's log waited behind a thousand servers

> **Current.**

**How it showed.** After two other mends ([H1282](bug-h1282-blocks-too-large-for-a-round.md), [H1284](bug-h1284-polls-that-bury-a-councillor.md)), the return of 300 of 1,000 servers still stopped the council, once for 15 s over a block of four epochs.
This time we looked at a councillor's sockets. Round trips took 4 ms, but 21 MB lay unread, and a gateway's poll waited there for seconds.

**The cause.** Each connection's goroutine took the node's one lock, in turn. With a thousand waiting, so did every step of the log: another councillor's tip, a proposal for a block, and a decision.
Councillors then took each other for silent, rounds failed, and the servers sent their proposals again.

**The mend.** Only one frame of each firm's servers, and one of its clients', is decoded or waits for that lock at a time. Councillors pass them all. Proposals' signatures are checked before the lock is taken,
and a server that is starting polls twice a second, not ten times.

**On one machine** it hardly shows. With 1,000 connections that each sent their proposals ten times, the first block came after 410 and 430 ms before the mend, and 130 and 240 after it. [full-shape.md](../full-shape.md) has the real outage.

**Test.** `TestAFirmsServersHoldUpOnlyEachOther`.
