# K23: one firm can slow others, with no proof

> **Current.** Open.

**Found by** a model-run review of the project's record.

**How it shows.** A client locks any key that it may read, for two seconds at a time. A rogue server can also [drag within the time-outs](bug-h602-one-entry-at-a-time.md).

**Cause.** A shard that has prepared never gives up alone, and slowness proves nothing.

**Test.** `TestAReaderThatNeverFinishesHoldsUpNoPayment` shows the lock.
