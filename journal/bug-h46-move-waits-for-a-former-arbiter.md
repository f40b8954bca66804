# H46: a move waits for an arbiter that left long before

> **Current.** Open.

**How it showed.** By following the guides in turn, at f9012a0. One server was given a new key and another was evicted, and both were stopped. Waivers then reseated every shard. Ten minutes later a third server's key was
replaced as stolen. Three of eight shards stayed *moving*, on two copies, so no write to them was confirmed. After a restart of the other servers they did not serve at all. `status` did not say what the moves waited for.
`waive-grant`, with that server's name, mended them, and nothing was lost.

**Cause.** A move from a server that is gone needs the arbiter. One that replaces another waits until that hands over, or for `grace`, lest the two approve rival moves. [`ArbitersAt`](../charter/panel.go) counts arbiters
from the founding, even for a roster that a waiver has made since. But a server that knows such a roster knows of the earlier amendment that put it out of service, and so approves nothing.

**What is to be done.** Count from the amendment that made the roster. Tried as one line, that passed this test, but failed `TestRivalLinesDoNotHideTheMovesAfterAWaiver`, for a reason that was not looked into.
With no waiver in between, the wait is needed, and is [a stated limit](../docs/threat-model.md#every-limit). `status` should then name it.

**Test.** `TestSeatMovesAlthoughItsArbiterLeftBeforeTheLastWaiver`.
