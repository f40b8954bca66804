# H102: reads are given up if their log is lost before a witness has replayed it

> **Current.** Open. No fix is possible.

**How it shows.** A leader answers reads while one witness is down or behind, and then loses that part of its log with its disk. `Confirm` fails for those reads, though they were true. The black-box check's `farewell` gives up about 80 so.
Writes that changed their keys are confirmed, from the witness's own history.

**Why there is no fix.** A confirmation is the third firm's own finding. Its history shows that a read was true at some index, but only a replay shows that the index was recent. The inputs for that were on the lost disk.
The other witness has only their hashes, and its word is in the receipt already.

Now let those two firms collude instead. They answer a stale read, the leader admits a loss, and the other says that it had verified the read. The witness sees exactly the same in both cases, so it would confirm the stale read too.
A second copy of every input, at the other witness, would shrink the case to two lost disks, and double the logs. To wait for both witnesses before answering would stop a shard whenever one is down.

**What to do.** Read those keys again. The admission of loss stays on the server's record.

**Tests.** `TestReadInALostStreamIsConfirmedByAWitnessThatWasDown` is expected to fail. `TestLostStreamCostsOnlyItsOwnReads` bounds the harm.
