# H606: a member whose clock had gone back could not close

> **Current.** Fixed.

**How it showed.** After a power cut one member stays down, and another returns with a clock that is a day slow. The third has one more entry. The shard stayed down until the clock was set.

**Cause.** A closer takes no entry from the future, by its own clock.

**Fix.** Each sync records the clock. If that of the epoch's own process was later than the present one, it counts instead, with ten seconds for the entries that were made after that process had died.
To go by the ledger's own time would let a rogue move the shard's clock on with each closing.

**Test.** `TestAMemberWhoseClockHasGoneBackStillCloses`.
