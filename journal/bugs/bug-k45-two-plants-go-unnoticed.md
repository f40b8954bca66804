# K45: two planted bugs went unnoticed

> **Current.** Fixed.

**Found by** `TestPlantedBugsAreNoticed`, at 122bda4e. Both were noticed at 6e9c634d.

**How it showed.** The scene of `era-entry` passed with its plant. No seed noticed `raise-clock` in twenty minutes. For one commit CI skipped both.

**Cause.** Both rules raise a shard's clock, and [the union's time](../superseded/the-unions-time.md) did that first. Servers that ran on remembered the time though all clocks went back,
so a restored shard did not need its recovery's. And the simulator's wrong clocks no longer part two shards' times, so a commit's revision was not ahead of its shard.

**Fix.** Each plant has a scene that needs its rule, and fails with the plant in 20 seeds of 20. The earlier scene stays as it was.

- `TestNoRevisionComesAgainThoughEveryDiskAndClockHasGoneBack` leaves no server that remembers the time.
- `TestAPutFollowsATransactionThatItsShardsClockHasNotReached` has one leader hear the time late. Our first try made the put after the transaction's answer, and passed with the plant,
  since that answer came only once the shard's time had reached the revision. The put now comes as soon as the lock is gone.
