# A transaction is refused if its two rounds take over 1.5 s

> **Current.** Open.

**Found by** reading [how attempts wait](../one-way-to-wait.md).

**How it shows.** With syncs of a second, a put is made, and a payment across two shards is refused when its 20 s are over.

**Cause.** An attempt lives for 1.5 s at most.

**Fix.** [There is none](../doors-and-shares.md#verdicts-on-the-other-suspicions) while a lock must end 2 s after its gateway dies.

**Test.** `TestAPaymentIsMadeThoughEachSyncTakesASecond` is marked.
