# L641: a base dropped acknowledged writes that surviving disks held

> **Current.** Fixed for surviving disks, and for a follower's backup in a `recover`.

**How it showed.** The power fails, and the council is lost. Each shard of the successor began at a stored receipt, which members store only every 400 ms to a second.

**Options,** each tried in the model.

| The base may be | Verdict |
|---|---|
| Any disk's head | One revision names two accepted writes (`recover-final`). |
| What two members of any epoch have vouched for | The same: a rogue and the third member close the epoch without it (`tail-of-last`). |
| What the last epoch's leader has vouched for | The same, if that is a rogue (`tail-seconded`). |
| What its leader and one follower have vouched for | No attack. Taken. A follower stores both vouches already, so the data path pays nothing. |

**Fix.** A server shows those two vouches, its *tail*, in its status or manifest. In a `recover` the council says which epoch is the last.

For a successor nobody can. It takes the newest that any manifest knows, and tails only from disks that have survived, not from backups. To hide a later epoch, all three of its members must be rogues or lost.
A leader's word alone counts only if both followers' disks are of no use, which is the trust that a survivor gets. A stand-in's tail counts if other copies have the records and the ledger up to where its own begins. Digests show that for entries with no receipt.
A first try joined only two copies, and lost writes in 3 of 25 runs of `TestScatteredCopiesSurviveTwoLostDisks`, which now checks a successor's base too.
The model has no successors, so this paragraph is argued and not searched.

**What remains.** A leader's backup, or any backup in a successor, still gives its newest receipt. A rogue follower can show a short tail, and so cost the last second, if the other follower's disk is lost too.
To take the leader's word then would let a rogue leader append entries that nobody has checked.

**Tests.** `TestASuccessorKeepsEveryWriteOnASurvivingDisk`, `TestABackupKeepsTheWritesThatHaveNoStoredReceipt` and `TestAnAbandonedTailIsNoBase`.
