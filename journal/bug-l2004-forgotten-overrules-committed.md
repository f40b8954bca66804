# L2004: a restore of one shard made money between two others

> **Current.** Fixed. Under earlier rules a rogue or a server of 13fd760d can still do it.

**Found by** an independent, model-run test of the tools for disasters.

**How it showed.** Payments between two shards only compared a key on a third, which was recovered from backups. Afterwards 509 had been debited and 536 credited.

**Cause.** A shard that heard "forgotten" aborted at once, since nobody forgets a commit before all know of it. A `recover` breaks that argument.

**Fix.** Under rules 4 that word puts a shard *in doubt*, if a `recover` may be its cause (`reference/doubt.go`). It then commits only after another, and is *resigned* once all have forgotten or are in doubt. It aborts once all have forgotten or are resigned.
With only the first stage, a shard that had heard of one recovery still took the lost commit of a second, after another had aborted.
It would not do to abort once all have answered. One that answers "prepared" may have counted the lost vote, and commit a moment later.

Under earlier rules servers hold the word back (`internal/member/inquest.go`) until every other participant has been brought the remaining votes, and is still undecided.

**Cost.** Such a transaction keeps its locks until all its participants answer.

A coordinator that had outlived the recovery could still deliver the lost vote at that moment. So under those rules a leader takes neither that vote nor the word from a client.

**Limits.** Those rules abort on that word, whoever brings it, and some server must. A leader cannot see whether that server has held its inquest, as a vote does not show when it was asked for.
So a rogue or a server of 13fd760d can deliver the word early. One that was paused through the whole restore can deliver the vote late.

**Tests.** `TestARecoveredShardDoesNotAbortWhatAnotherHasCommitted`, `TestAShardInDoubtDoesNotCommitByWhatWasLost`, `TestTwoRecoveriesTearNoPayment`, `TestARecoveryTearsNoPaymentBetweenOtherShards` and `TestALateCoordinatorTearsNoPayment`. `TestARecoveryTearsNoPaymentUnderEarlierRules` is marked.
