# A2763: while firms upgrade, a proven server keeps its seat

> **Current.** Open.

**Found by** an independent, model-run test of a union with two versions of the program.

**How it shows.** Under rules 3, one member and one gateway ran 13fd760d. Another member made a false claim, and the newer programs exposed it.
After 70 s it still had its seat, and the older gateway trusted it, in 5 runs of 5. The shard served. With only newer programs, the rogue was replaced.

**Cause.** By our reading, 13fd760d cannot decode [the new proof](bug-k11-claim-on-an-invented-ledger.md), so only one member wants the rogue out.

**Fix.** None was tried. The firms can finish their upgrade, or evict the rogue.

**Test.** There is none in the suite. The case needs the older program.
