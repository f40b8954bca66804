# A560: fork beyond the retention

> **Current.** Fixed.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it showed.** A leader forks, and one follower is down until the other has truncated its side and restarted. Nothing was proven. An earlier try to show this had failed, since the follower that stayed still had the vouch in memory.

**Cause.** Both sides lived only in the ledger and the log, which `retention` bounds.

**Fix.** A fork lies beyond the last receipt. When an epoch ends, each follower stores its *branch*: the leader's last vouch, and the digests since that receipt. It sends that to the other follower (`Branch`, protocol 7) until that has left the epoch too, and has compared it with its own.
The proof is the old `LedgerFork`, so nothing new can convict.

**Cost.** A row and a frame of at most 33 KB for each follower and epoch, and a frame each 16 s while the peer is away. A server keeps 16 for each shard and peer.
A follower that has lost its disk has lost its side, and one with an older program is sent nothing until it upgrades.

**Tests.** `TestAForkIsProvenThoughAWitnessIsAwayBeyondTheRetention`, `TestHonestBranchesAreSentOnlyUntilTheyAreJudged`.
