# W1221: a caller was answered before all its shards had reached the revision

> **Superseded** by [the-deciding-shard.md](../the-deciding-shard.md): the next birth now orders the adds, so no caller waits for every shard.

A coordinator carried the outcome only to the shards that it had prepared itself. But it can hear of a commit earlier, in two ways:

- A rogue leader that has the first step prepares the other shards itself, and has its own shard commit before it answers.
- A repeat with an idempotency key finds the memo, while the first attempt is still prepared elsewhere.

If such a shard's clock was behind, the caller's next add there got a lower revision than the one that had been answered: by 270 ms, in the tests. The account's history then had the two in the wrong order.

Now the caller hears only once every participant has shown a clock at or above the revision. A shard that logs a commit shows that, so an ordinary transaction takes no further step. A repeat may take one more round.
If its time runs out first, its outcome is unknown, as a first attempt's would be (`TestARepeatIsUnknownWhileAShardHasNotReachedItsRevision`).

The tests are `TestAnAddFollowsATransactionThatARogueHasCommittedOnOneShardOnly` and `TestAnAddFollowsATransactionWhoseRepeatHasBeenAnswered`.
