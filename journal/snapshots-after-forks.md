# A snapshot that undoes a confirmed write

> **Current.**

## The problem

A replica never gives up a committed entry, and claim 3 rests on that. But a snapshot replaces the whole log, and does not show whether it continues what its receiver has committed. In Raft it always does. After a fork it need not.

Three attacks in a row, each a test, had one rogue lose a write that had passed `Confirm`. The fork was proven each time, and the write stayed lost. The model has no snapshots, and 20,000 seeds of the simulator found none of them.

| The rogue commits a log without the write | And gives it as a snapshot to | Test |
|---|---|---|
| By acknowledgements that were given to its other branch, and [named no log](smaller-receipts.md#a-saving-that-was-wrong) | The replica that never saw it | `TestAcknowledgementOfOneBranchCommitsNothingOnAnother` |
| By a true acknowledgement, of a log that the third replica then overwrites | The replica that acknowledged it | `TestSnapshotOfALogThatWasOverwrittenUndoesNoConfirmedWrite` |
| The same | The third replica, whose witness it has made skip to that branch | `TestSnapshotAfterASkipUndoesNoConfirmedWrite` |

## Options

| Option | What became of it |
|---|---|
| Fetch the chain of versions first, and install only if it leads back to the replica's own newest | It removes the cause, and we would build it next. It adds a fetch to every catch-up, during which a busy shard moves on. |
| After a skip, install only once the other witness has matched the last entry before it, or the gap is backfilled | Dropped on paper. With the other witness down, a shard would wait for the whole backfill, with no rogue at all. |
| **Refuse what Raft rules out** (f3f2bb2 and after) | Chosen, as it costs nothing in a run without a fork. |

## The rule, and why we think that it is enough

Until a proof or a waiver says why, a replica installs no snapshot of a log that it does not hold, if:

1. it has acknowledged that much to the sender; or
2. the snapshot ends in an earlier term than its own commit; or
3. it ends in a term in which this replica has committed as leader.

And a witness confirms a receipt only once its own replica has committed an entry of its present term.

Say that both honest replicas have committed a write, and that the rogue has committed a log without it. That took an acknowledgement from one of them, X, in some term. X refuses that log by the first rule.
X got the write afterwards, from a leader of that term or a later one. If that was the other honest replica, Y, then by the time that X confirms, Y has committed in that term, and refuses by the second rule or the third.
If it was the rogue on Y's branch, then X has skipped to that branch. Y cannot also skip to the one that X left, since X certified nothing there that is beyond Y. And Y's own branch has the write.

**This is an argument, and not a search.** It is our third: the first overlooked true acknowledgements, and the second overlooked skips. Snapshots and skips belong in the model before anyone relies on it.
