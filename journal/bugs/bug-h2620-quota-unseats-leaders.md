# H2620, H2703: a firm at twice its quota unseated leaders, and could not delete

> **Current.** Fixed.

**Found by** independent, model-run tests of the fixes to transactions (H2620), and of the core (H2703).

**How it showed.** A new gateway's writes, deletes included, got 504, and the shard changed its leader.

**Cause.** [The quota](bug-k18-no-quotas.md) answered every new session of such a firm with "busy". Clients send that again, and a follower takes it for the leader's trick.

**Fix.** Sessions are no longer refused by the firm's bytes. A client may begin 256 on a shard with *futile* writes, which lack their right, or are beyond the quota and delete nothing. Those are denied as usual.
Further ones get the new status `Unheeded`, which ends the call at once and blames no leader.

**Cost.** Such a call is "unknown", since nothing keeps it from applying once the rights change.

**Left.** Every other session counts for 32 KiB until [it is forgotten](bug-k18-no-quotas.md). Counting its present size would let a firm begin many small ones, and then grow them to 128 times its quota.

**Tests.** `TestAFirmFarBeyondItsQuotaIsDeniedAndMayDelete`, `TestFutileWritesLeaveOnlySoMuch`.
