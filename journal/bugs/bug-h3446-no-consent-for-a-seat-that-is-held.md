# H3446: beside a member that was low on disk, one crash stopped its shards

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 965a946a. 13fd760d has it too.

**How it showed.** One member had no room for new seats, and another crashed while two councillors restarted. A minute later 2 of 8 shards served, until room was freed.

**Cause.** The member gave no consent even to the seat that it had. Its wish usually stands for that, but once its peer had waited a time-out, the only two closers were a failing pair for good.

**Fix.** A seat that is held needs no room. `charter disks` also names a server with no room last, since a restore would wait for its consent.

**Tests.** `TestAMemberWithNoRoomStillClosesAnEpoch` and `TestARestoreIsAdvisedToServersThatHaveRoom`.
On real processes all six of its shards then served. The other two needed it as their third firm, and rightly got no new seat there.
