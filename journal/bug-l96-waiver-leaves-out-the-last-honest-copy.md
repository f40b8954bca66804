# L96: a waiver leaves out the last honest copy of a confirmed write

> **Current.** Open. One fix was tried and undone, and another is left to try.

**How it shows.** A write is confirmed. C is then cut off, and B loses its disk. The firms take C for dead, and replace it by a waiver. The rogue A shows a copy from before the write, and the shard goes on from that.
It confirms nothing until C has answered ([H95](bug-h95-waiver-waits-for-a-dead-holder.md)). But C then says only that no seat has moved, and reads that miss the write are confirmed. An honest A on an old disk does as well.

**Cause.** [The rule for doubts](doubts.md) asks a holder that is left out about moves, and not about writes.

**What was tried.** C vouched for nothing until two holders had its newest write. That passed the test. But C cannot tell a confirmed write from one that a waiver may lose, so an ordinary waiver after a lost disk then stopped confirmations too:
seed 56 of the simulator failed, and so did two tests of missed moves. Nor was it enough. A rogue ends the wait by having itself exposed, and a B that goes back with its stamp waits for nobody.

**What is left to try.** C could hold back only for writes that it has seen both peers commit. That misses some that were confirmed while it led. And the holders could stop, as they do after a missed move.

**Meanwhile.** C keeps its copy for `grace`, and logs that a waiver has passed over it. Take a backup of it then.

**Test.** `TestWaiverThatLeavesOutTheLastHonestCopyLosesNoConfirmedWrite`, which is expected to fail.
