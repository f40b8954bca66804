# L127: an early eviction gives up the last honest copy

> **Current.** Open. A fix is left to try. It is what remains of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md), and was found by the developer of that fix.

**How it shows.** As L96, but the firms also evict C, which they take for dead. When it returns the shard does not stop for its writes, and confirms reads that miss them.

**Cause.** An eviction is how the firms give up a copy for which a shard has stopped, since [a rogue can claim one](bug-h184-left-out-rogue-stops-a-shard.md). It counts even if they could not yet know of the copy. No waiver can seat an evicted server.

**What is left to try.** An eviction could count only if it is later than the server's claim. The firms would then need another amendment to end the stop for a rogue that they had evicted before, and a way to seat an evicted server's copy. Neither exists.

**Meanwhile.** Evict no server while `status` says that a shard waits for it, unless it is known to be gone for good.

**Test.** `TestEarlyEvictionOfTheLastHonestCopyLosesNoConfirmedWrite`, which is expected to fail.
