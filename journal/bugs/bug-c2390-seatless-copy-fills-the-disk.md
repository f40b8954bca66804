# C2390: a copy with no seat could fill the disk

> **Current.** Fixed. Found by a model-run reading of the fix of C2045.

**How it showed.** A home server with records, no seat and next to no room stored every new write of its shard, in a simulated union. A server whose disk is full exits, and loses its other seats.

**Cause.** Such a copy followed its shard whatever room was left, since only a ledger that moves frees any.

**Fix.** It stops once a quarter of the margin for taking seats is left, and goes on when there is room again. It still gathers the ledger if its shard lacks the records.

**Cost.** Below that mark the copy frees nothing more. Room must come from other shards or the operator.

**Test.** `TestAServerWithNoSeatStopsFollowingBeforeItsDiskIsFull`.
