# A narrow link to some servers stops the shards that lie wholly behind it

> **Current.** Open.

**Found by** our own runs on real processes, while we mended [the collapse behind a full link](bug-narrow-gateway-collapses.md).

**How it shows.** A gateway reaches three of 16 servers by one link of 700 kB/s, and is offered 3,000 puts a second. The shards that have just those three as members get 348 of them. They served 14 a second at ead48d02, and serve 28 now.

**Cause.** Most answers are quick, so [the client's bound](../one-bound.md) stays open. A guess at the rest: other shards' calls take detours, whose copies fill that link while their answers come another way. Their windows then see no queue.

**What failed.** [Halving a window at each answer to an expired call](../one-bound-halving.patch) served none.

**Test.** `TestAShardWhollyBehindANarrowLinkIsServed` is marked as expected to fail. Its simulated link could carry the shard's own puts twice over. The shard serves 0 of 125, and the others 1,935 of 2,000. It passes with a wide link, and a first draft did with half of the other shards' load.
