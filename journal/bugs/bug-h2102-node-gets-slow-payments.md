# H2102: gets from Node slow the payments on busy accounts

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Eight pollers cut 800 payments a second to 270.

**Cause.** Node's STM needs a fresh revision from a plain get, so each runs as a transaction, and takes turns with adds.

**Rejected.** An ordered get takes no lock, but an entry of only reads does not move its shard's clock. STM would then miss writes.

**Fix.** The gateway reads the shard's clock, and then the key by an ordered get. If the clock has moved between them, the revision is fresh. Only otherwise does it run the transaction, and then no payment is there to be held up.

**Cost.** One more round trip, and two in an idle shard.

**Tests.** `TestNodesGetTakesNoLockInABusyShard`, and `TestRanges` for the revision.
