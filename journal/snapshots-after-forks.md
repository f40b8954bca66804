# A snapshot that undoes a confirmed write

> **Current.**

## The problem

A replica never gives up a committed entry, and claim 3 rests on that. But a snapshot replaces the whole log, and does not show whether it continues what its receiver has committed. In Raft it always does. After a fork it need not.

One attack after another, each a test, had one rogue lose a write that had passed `Confirm`. The fork was proven each time, and the write stayed lost. The model has no snapshots, and 20,000 seeds of the simulator found none of them.

| The rogue commits a log without the write | And gives it as a snapshot to | Test |
|---|---|---|
| By acknowledgements that were given to its other branch, and [named no log](smaller-receipts.md#a-saving-that-was-wrong) | The replica that never saw it | `TestAcknowledgementOfOneBranchCommitsNothingOnAnother` |
| By a true acknowledgement, of a log that the third replica then overwrites | The replica that acknowledged it | `TestSnapshotOfALogThatWasOverwrittenUndoesNoConfirmedWrite` |
| The same | The third replica, whose witness it has made skip to that branch | `TestSnapshotAfterASkipUndoesNoConfirmedWrite` |
| The same, but the third replica has overwritten that log without committing in its own term | The same | `TestWriteOfAnEarlierTermIsNotConfirmedWhileASnapshotCanUndoIt`, `TestSnapshotUndoesNoWriteThatTheOtherReplicaConfirmedAsLeader` |

## Options

| Option | What became of it |
|---|---|
| Fetch the chain of versions first, and install only if it leads back to the replica's own newest | It removes the cause, and we would build it next. It adds a fetch to every catch-up, during which a busy shard moves on. |
| After a skip, install only once the other witness has matched the last entry before it, or the gap is backfilled | Dropped on paper. With the other witness down, a shard would wait for the whole backfill, with no rogue at all. |
| A witness confirms only once its replica has committed in its present term (d4587e4) | Built, and removed. A replica can get that far as leader, and the other never hears of it. |
| **Refuse by terms** (f3f2bb2 and after) | Chosen, as it costs next to nothing in a run without a fork. |

## The rule, and why we think that it is enough

Until a proof or a waiver says why, a replica installs no snapshot of a log that it does not hold, if:

1. it has acknowledged that much to any leader; or
2. the snapshot ends in an earlier term than its own commit; or
3. the snapshot ends in a term in which this replica has led, or in an earlier one.

Raft rules out the first two. The third can happen with no rogue, if a leader commits nothing, and older entries that it lacks are committed afterwards (Figure 8 of the Raft paper). If a root falls among those,
and that replica needs a snapshot, it waits for the next root, which is at most 128 entries away. Should the third replica be down as well, the shard waits for it, or for a waiver.

Say that both honest replicas have committed a write, and that the rogue has committed a log without it. That took an acknowledgement from one of them, X, in some term. X refuses that log by the first rule.
X got the write afterwards, in one of two ways. If it came from the other honest replica, Y, directly or through the rogue, then Y has led in that term or a later one, and refuses by the third rule.
Or else X has skipped to the branch that Y follows. Y cannot also skip to the one that X left, since X certified nothing there that is beyond Y. And Y's own branch has the write.

**This is an argument, and not a search, and nobody has attacked it yet.** It is our fourth. The first overlooked true acknowledgements, the second skips, and the third a replica that confirms as leader.
Snapshots and skips belong in the model before anyone relies on it.
