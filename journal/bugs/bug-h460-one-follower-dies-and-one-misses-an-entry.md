# H460: one death and one lost frame stopped a shard

> **Current.**

**How it showed.** [The simulator](../third-simulator.md) found it in 2 of its first 1,841 seeds. One follower was gone, and the other had missed an entry, or its vouch was lost. The shard stayed stopped.

**The cause.** The leader sent nothing again while either follower was silent. So it complained for ever that the live one did not vouch, and the only pair that could close the epoch was failing.

**The fix.** It sends its entries again unless both are silent.

**Tests.** `TestAFollowerIsReplacedThoughTheOtherHasMissedAnEntry`, which fails without the fix.
