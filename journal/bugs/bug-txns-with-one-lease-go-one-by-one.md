# A Txn took a turn and room before it knew that it would write

> **Current.**

An independent, model-run test of two mends found that each had made a new bug. No release had them.

- A Txn took its lease's turn if either branch had a put with that lease. So 200 claims of jobs that were all taken went one by one, and 129 timed out (`txns-with-one-lease-go-one-by-one`).
- A Txn claimed 8 MiB for its listing before it had read its comparisons. So 200 callers that tried for locks on a stopped shard held the whole pool, and sound shards got 5 locks in place of 380 (`dead-shards-locks-fill-the-gateway`).

Both took something scarce for a branch that had not been picked. An attempt now judges its comparisons first, and takes the turn and the room only if that branch needs them.

A lock with no tag needs every shard, so while one is stopped its try still holds a listing's room, as any listing does.

`TestATxnTakesNoTurnOrRoomUntilItKnowsThatItWrites` shows both. The scripts pass, with 0.2 s for the claims and 401 locks.

That mend first took the turn before it tried the listing. A further model-run test found that locks which waited for a stopped shard then kept their lease's other puts waiting (`refused-locks-starve-their-lease`). The listing is now tried first, while the Txn holds nothing (`TestLocksThatWaitForAStoppedShardTakeNoTurn`).
