# After a restore, a lock outlived its lost lease

> **Current.**

Found by an independent, model-run test: `lock-outlives-its-lost-lease`.

**How it showed.** A restore lost a lock's lease, and one key's place in another lease, which then filled up. The lock stayed until that lease had room.

**Cause.** The search for such keys read a shard page by page, and never got past a page with a key that it could not give back.

**Mend.** That key is set aside and tried again every 5 s, while the search goes on. The search counts as finished only when none is left.

**Cost.** None.

**Test.** `TestAFullLeaseHoldsUpNoOtherOrphan`.
