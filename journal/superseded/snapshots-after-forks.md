# A snapshot that undoes a confirmed write

> **Superseded** by [descent.md](descent.md): the argument below was wrong too, and a replica now checks the log's hash.

## The problem

A replica never gives up a committed entry, and claim 3 rests on that. But a snapshot replaces the whole log, and does not show whether it continues what its receiver has committed. In Raft it always does. After a fork it need not.

One attack after another, each a test, had one rogue lose a write that had passed `Confirm`. The fork was proven each time, and the write stayed lost. The model has no snapshots, and 20,000 seeds of the simulator found none of them.

| The rogue commits a log without the write | And gives it as a snapshot to | Test |
|---|---|---|
| By acknowledgements that were given to its other branch, and [named no log](smaller-receipts.md#a-saving-that-was-wrong) | The replica that never saw it | `TestAcknowledgementOfOneBranchCommitsNothingOnAnother` |
| By a true acknowledgement, of a log that the third replica then overwrites | The replica that acknowledged it | `TestSnapshotOfALogThatWasOverwrittenUndoesNoConfirmedWrite` |
| The same | The third replica, whose witness it has made skip to that branch | `TestSnapshotAfterASkipUndoesNoConfirmedWrite` |
| The same, but the third replica has overwritten that log without committing in its own term | The same | `TestWriteOfAnEarlierTermIsNotConfirmedWhileASnapshotCanUndoIt`, `TestSnapshotUndoesNoWriteThatTheOtherReplicaConfirmedAsLeader` |
| By an acknowledgement that was given to a second branch, while a third gives that replica the write | The other replica, on the branch that it has followed throughout | `TestSnapshotFromTheBranchThatAReplicaFollowsUndoesNoConfirmedWrite` |

## Options

| Option | What became of it |
|---|---|
| Fetch the chain of versions first, and install only if it leads back to the replica's own newest | It removes the cause, and we would build it next. It adds a fetch to every catch-up, during which a busy shard moves on. |
| After a skip, install only once the other witness has matched the last entry before it, or the gap is backfilled | Dropped on paper. With the other witness down, a shard would wait for the whole backfill, with no rogue at all. |
| A witness confirms only once its replica has committed in its present term (d4587e4) | Built, and removed. A replica can get that far as leader, and the other never hears of it. |
| A former leader refuses a snapshot of its own or an earlier term (fdb72d2) | Built, and removed. It missed the last attack above, and could stop a shard with no rogue (`TestFormerLeaderThatCommittedNothingCatchesUp`). |
| **A replica never takes back what it has acknowledged** | Chosen. It refuses only what Raft rules out. |

## The rule, and why we think that it is enough

An entry that a follower acknowledges in its leader's own term is on a majority, so in Raft every later log has it. We had enforced that only once the entry was known to be committed. Every attack but the first began by overwriting such an entry.

So now a replica heeds no append or offer that would replace an entry which it has acknowledged. It also installs no snapshot, of a log that it does not hold, that ends at or before such an entry, or in an earlier term than its own commit.
Only a waiver lifts this, or a proof against the third seat that its leader has too.

Say that the rogue has committed a log without some write. That took an acknowledgement from an honest replica, X. X then keeps that log, so it does not commit the write, and the write is not confirmed. Or else X gets the write in a snapshot that
ends beyond what it acknowledged. That took an acknowledgement from the other honest replica, which then refuses the rogue's log as one that ends too early.

The tests of these attacks first demanded that the write be confirmed, and then survive. Most now find that it is never confirmed, and demand that the shard serve and confirm again.

**This is an argument, and not a search, and nobody else has attacked it yet.** It is our fifth. The others overlooked true acknowledgements, skips, a replica that confirms as leader, and a third branch.
Snapshots and skips belong in the model before anyone relies on it.
