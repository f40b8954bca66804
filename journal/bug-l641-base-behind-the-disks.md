# L641: a base dropped acknowledged writes that surviving disks held

> **Current.** Fixed, but for a rogue follower beside a lost disk, and a backup of a shard that has stopped and then gone on.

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

**Backups.** A leader's backup, or any backup in a successor, still gave only its newest receipt. An independent, model-run test of the documented limits lost 21 to 36 writes so at 13fd760d, all acknowledged before `backup` began.
A server now notes each shard's last write when it is asked, and sends its disk once that has a receipt for each. That delays a backup by up to about two seconds.
After five it gives up, and the command and the manifest name those shards. For them alone the manifest shows the tails, which a successor takes: a later epoch may have abandoned the last entry, but without them writes are certainly lost.

A `recover` takes the tail of the present epoch's leader too, from a backup or under a new key, if no member has its own disk. That is the trust that it would get as a survivor (`TestALeadersDiskUnderANewKeyKeepsItsLastWrites`).

**What remains.** If later epochs have served, a `recover` still lacks the last writes of a shard that was so named. Their bases are gone, and the backup is the same whether they kept its tail or not: see `tail-of-last` above. The same holds for the disk of a member that crashed and was replaced, if all three later disks are lost (`TestARestoreKeepsTheTailOfAMemberThatWasReplaced`, which is marked).

**The attempt.** The advice was changed to take a seconded tail of the epoch just before, if no member has survived. The marked test then passed, and among honest servers that is always right.
But the model has an attack in 17 steps, even if the present base must be no shorter than the tail (`tail-not-by-length`). A rogue leader gives one follower a write, and closes the epoch with the other on a rival.
After the restore one revision names two accepted writes. So it was undone: a loss that the firms sign for is better than a wrong answer that nobody sees.

No rule can tell the two runs apart. The follower's disk is the same in both, and the council has only the hash of a base whose entries are lost.
It would take more stored evidence, such as the digests of each epoch's last entries in the council's decision. That changes the closing of epochs, and was not built.

A rogue follower can show a short tail, and so cost the last second, if the other follower's disk is lost too.
To take the leader's word then would let a rogue leader append entries that nobody has checked.

**Tests.** `TestALeadersBackupHasEveryWriteFromBeforeItBegan`, `TestABackupNamesAShardThatGivesNoReceipt`, `TestASuccessorKeepsEveryWriteOnASurvivingDisk`, `TestABackupKeepsTheWritesThatHaveNoStoredReceipt` and `TestAnAbandonedTailIsNoBase`.
