# One slow sync sent a busy key's next gets by the ordered path

> **Current.** Fixed.

**Found by** [measuring the peak](../what-the-mends-cost-the-peak.md), where 90 to 97% of gets were direct, against 99% at ead48d02.

**Trace.** `bench --shifting` with 4 servers and 64 shards, at 14,000 calls a second on four cores, gave 97 and 98% against 99 and 100%. In one run members declined 209 reads, and 975 more were not tried because their keys counted as hot. In the other, the figures were 394 and 1,716, and 2,823 more found a full window.

**Cause.** A member [holds a read for a sync](bug-get-misses-an-earlier-put.md), and declines if that is slow. The client took every decline for a lock, and read that key by the ordered path for 200 ms.

**Fix.** Such a decline now gives the reason `NotNow`, and the key stays direct. Older clients ignore the reason. The gain was not measured: gets became [dated](../dated-gets.md) meanwhile, so it affects only undated ones.

**Cost.** While syncs stay slow, each get of a key that is being written is first held and declined.

**Test.** `TestOneSlowSyncKeepsNoLaterGetFromBeingDirect`.
