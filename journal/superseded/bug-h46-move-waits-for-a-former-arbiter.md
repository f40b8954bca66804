# H46: a move waited for an arbiter that left long before

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** By following the guides in turn, at f9012a0. One server was given a new key and another was evicted, and both were stopped. Waivers then reseated every shard. Ten minutes later a third server's key was
replaced as stolen. Three of eight shards stayed *moving*, on two copies, so no write to them was confirmed. After a restart of the other servers they did not serve at all. `status` did not say what the moves waited for.
`waive-grant`, with that server's name, mended them, and nothing was lost.

**Cause.** A move from a server that is gone needs the arbiter. One that replaces another waits until that hands over, or for `grace`, lest the two approve rival moves. `ArbitersAt` (`charter/panel.go`) listed arbiters
from the founding, even for a roster that a waiver had made since. But a server that knows such a roster knows of the earlier amendment that put it out of service, and so approves nothing.

**Fix.** The list leaves out those that were out of service by the roster's waiver. The arbiter itself is who it was.

Our first try began the count afresh at the waiver. That chose the arbiter anew as well, and so gave the office to a server that had been added meanwhile. In `TestRivalLinesDoNotHideTheMovesAfterAWaiver` that one never starts.

With no waiver in between, the wait is needed, and is [a stated limit](../../docs/threat-model.md#every-limit). After `patience`, `status` now names the present and former arbiters that a move waits for, and says what to do.

**Tests.** `TestSeatMovesAlthoughItsArbiterLeftBeforeTheLastWaiver`, `TestStatusNamesTheArbitersThatAMoveWaitsFor`, `TestAShardThatWaitsForAnArbiterNamesIt`.

**Cost.** A list more in the `Status` frame, and the condition `arbiter` in `/v1/status`.
