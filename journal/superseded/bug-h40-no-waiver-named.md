# H40 and H41: a shard needed a waiver, and no status said so

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A random search over lost disks, moves and evictions found both.

**How it showed.** The shard stopped for good, and was named as having no leader, but `needed_amendment` was empty.

- H40: an old disk was longer than its honest peer's, and the third server was evicted or exposed.
- H41, with no rogue: a server lost its disk once the move of its seat was committed, and then a stayer lost its own.

**The cause.** Each waited for something that never comes. An old disk waited for both peers' word, though a shunned one is never asked. And a second loss waited for the first to be refilled, though a leaver is sent nothing more.

**The fix.** A shunned peer counts as having answered, and nobody waits for the refill of a seat that is being vacated (`internal/server/opening.go`). Only the status has changed, and no rule for giving up a log.

**Tests.** `TestOldDiskBesideAnEvictedServerAsksForAWaiver`, `TestLossBesideAnEmptyLeaverAsksForAWaiver`.

**The cost.** None.
