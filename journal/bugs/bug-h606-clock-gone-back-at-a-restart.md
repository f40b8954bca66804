# H606: a member whose clock had gone back could not close

> **Current.** Fixed.

**How it showed.** After a power cut one member stays down, and another returns with a clock that is a day slow. The third has one more entry. The shard stayed down until the clock was set.

**Cause.** A closer takes no entry from the future, by its own clock.

**Fix.** Each sync records the clock. If it has shown a later time in this epoch, a closer goes by that, with ten seconds for the entries that the leader made afterwards.
The simulator then found the same stall with no restart, after all three clocks had been fast at once, and the rule covers that too.
To go by the ledger's own time would let a rogue move the shard's clock on with each closing.

**Test.** `TestAMemberWhoseClockHasGoneBackStillCloses`.

Members now go by [the union's time](../superseded/the-unions-time.md) and not by their wall clocks, so the guard against those is deleted. Its test stays.
