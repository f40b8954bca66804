# L2004: a restore of one shard made money between two others

> **Current.** Fixed. Under earlier rules a participant's own member can still do it, if it is a rogue or runs 13fd760d.

**Found by** an independent, model-run test of the tools for disasters.

**How it showed.** Payments between two shards only compared a key on a third, which was recovered from backups. Afterwards 509 had been debited and 536 credited.

**Cause.** A shard that heard "forgotten" aborted at once, since nobody forgets a commit before all know of it. A `recover` breaks that argument.

**Fix.** Under rules 4 that word puts a shard *in doubt*, if a `recover` may be its cause (`reference/doubt.go`). It then commits only after another, and is *resigned* once all have forgotten or are in doubt. It aborts once all have forgotten or are resigned.
With only the first stage, a shard that had heard of one recovery still took the lost commit of a second, after another had aborted.
It would not do to abort once all have answered. One that answers "prepared" may have counted the lost vote, and commit a moment later.

Under earlier rules servers hold the word back (`internal/member/inquest.go`) until every other participant has been brought the remaining votes, and is still undecided.

**Cost.** Such a transaction keeps its locks until all its participants answer.

A coordinator that had outlived the recovery could still deliver the lost vote at that moment. So could a server that was paused, and a rogue anywhere could deliver the word early. In the simulator each left a payee with 1 and the payer with 0.
So under those rules a shard takes that vote, or the word, only from its own members. An inquest starts over if a further `recover` puts its votes in doubt.

**Limits.** Those rules abort on that word, whoever brings it, and some member must. A rogue leader can put it in an entry, which is then valid.
To stop that, followers would have to refuse valid entries until they had held inquests of their own, and those of 13fd760d would not.

**Tests.** `TestALateServerTearsNoPayment`, `TestAHastyServerTearsNoPayment`, `TestARecoveredShardDoesNotAbortWhatAnotherHasCommitted`, `TestAShardInDoubtDoesNotCommitByWhatWasLost`, `TestTwoRecoveriesTearNoPayment`, `TestARecoveryTearsNoPaymentBetweenOtherShards` and `TestALateCoordinatorTearsNoPayment`. `TestARecoveryTearsNoPaymentUnderEarlierRules` is marked.
