# L641: a base dropped acknowledged writes that surviving disks held

> **Current.** Fixed, wherever any surviving server can show that a write was kept.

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

**A member that was replaced.** If later epochs have served and all their disks are lost, its disk is the same whether they kept its tail or not: see `tail-of-last` above. So is a backup of a shard that had stopped.

**A first attempt.** The advice was changed to take a seconded tail of the epoch just before, if no member has survived. Its test then passed, and among honest servers that is always right.
But the model has an attack in 17 steps, even if the present base must be no shorter than the tail (`tail-not-by-length`). A rogue leader gives one follower a write, and closes the epoch with the other on a rival.
After the restore one revision names two accepted writes. So it was undone: a loss that the firms sign for is better than a wrong answer that nobody sees.

**Trails.** The base of the next epoch is certified, and is a hash over its entries' digests. So those digests prove any point before it final, whoever has kept them, and the model has always allowed such a base (`recover-final`).
Half a second after closing an epoch, each closer sends the shard's candidates the digests from its own last receipt to the base. Each keeps those of 64 epochs, and prefers the longer of two.
After a disaster a disk asks for the trail out of its last epoch, and shows the part from its own end. A manifest has a server's last four, if it has had a part in the shard and lacks the records.

| Where to keep the digests | Verdict |
|---|---|
| In the council's decision | It changes every receipt, needs rules 4, and the council keeps only the newest epoch. Not built |
| With councillors, beside the decisions | Each would store every shard's, and a successor has lost them. Not built |
| With the candidates | Taken. Closing an epoch is unchanged, and it works under any rules |

**Cost.** Two frames to each candidate for each epoch, of a certified epoch and 32 bytes an entry, up to 16 KiB. After a disaster such a disk shows its base a second later.

**Limit.** No trail is left if every candidate's disk is lost too, if both closers are lost within a second or two or run 13fd760d, or after 64 more epochs. The two runs of `tail-not-by-length` then leave the same disks, so no rule can tell them apart.
The restore lacks that disk's last two seconds at most, and its copy freezes with them, unless the era begins from it.

A rogue follower can show a short tail, and so cost the last second, if the other follower's disk is lost too.
To take the leader's word then would let a rogue leader append entries that nobody has checked.

**Tests.** `TestARestoreKeepsTheTailOfAMemberThatWasReplaced`, `TestASuccessorKeepsTheTailOfAMemberThatWasReplaced`, `TestARoguesShortTrailHidesNoWrite`, `TestALeadersBackupHasEveryWriteFromBeforeItBegan`, `TestABackupNamesAShardThatGivesNoReceipt`, `TestASuccessorKeepsEveryWriteOnASurvivingDisk`, `TestABackupKeepsTheWritesThatHaveNoStoredReceipt` and `TestAnAbandonedTailIsNoBase`.
