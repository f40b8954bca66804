# L96: a waiver leaves out the last honest copy of a confirmed write

> **Current.** Open.

**How it shows.** A write is confirmed. C is then cut off, and B loses its disk. The firms take C for dead, and replace it by a waiver. The rogue A shows a copy from before the write, and the shard goes on from that.
It confirms nothing until C has answered ([H95](bug-h95-waiver-waits-for-a-dead-holder.md)). But C then says only that no seat has moved, and reads that miss the write are confirmed. An honest A on an old disk does as well.

**Cause.** [The rule for doubts](doubts.md) asks a holder that is left out about moves, and not about writes.

**Meanwhile.** C keeps its copy for `grace`, and logs that a waiver has passed over it. Take a backup of it then.

**Test.** `TestWaiverThatLeavesOutTheLastHonestCopyLosesNoConfirmedWrite`, which is expected to fail.
