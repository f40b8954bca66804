# A lease that the quota kept from being marked lasted twice its term

> **Current.** Mended.

An independent, model-run test found it, by the script `unmarked-lease-lasts-twice-its-ttl`.

**How it showed.** A lease of 30 s from rules 5 was at the quota. The union switched, and the holder renewed it and died. It ended after 68 s.

**Cause.** [Such a lease gets one more term](bug-lease-at-the-quota-outlasts-the-switch.md), as its holder may only just have become able to renew it. A gateway gave that even after it had seen a renewal.

**Mend.** A stamp shows that the lease can be renewed, so a gateway that has seen one gives no further term. It costs nothing. A gateway that has not heard of the stamp still gives the term, once.

**Test.** `TestAnUnmarkedLeaseIsKnownToBeStampedOnceItHasAStamp`.
