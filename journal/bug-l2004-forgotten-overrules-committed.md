# L2004: a restore of one shard made money between two others

> **Current.** Fixed under rules 4. Under earlier rules a narrow race remains.

**Found by** an independent, model-run test of the tools for disasters.

**How it showed.** Payments between two shards only compared a key on a third, which was recovered from backups. Afterwards 509 had been debited and 536 credited.

**Cause.** A shard that heard "forgotten" aborted at once, since nobody forgets a commit before all know of it. A `recover` breaks that argument.

**Fix.** Under rules 4 that word puts a shard *in doubt*, if a `recover` may be its cause (`reference/doubt.go`). It then commits only after another, and is *resigned* once all have forgotten or are in doubt. It aborts once all have forgotten or are resigned.
With only the first stage, a shard that had heard of one recovery still took the lost commit of a second, after another had aborted.
It would not do to abort once all have answered. One that answers "prepared" may have counted the lost vote, and commit a moment later.

Under earlier rules servers hold the word back (`internal/member/inquest.go`) until every other participant has been brought the remaining votes, and is still undecided.

**Cost.** Such a transaction keeps its locks until all its participants answer.

**Limits.** Under earlier rules, a coordinator that has outlived the recovery can still deliver the lost vote at that moment, and a rogue or a server of 13fd760d can deliver the word early. Those rules abort on that word, whoever brings it, so nothing more can be done.

**Tests.** `TestARecoveredShardDoesNotAbortWhatAnotherHasCommitted`, `TestAShardInDoubtDoesNotCommitByWhatWasLost`, `TestTwoRecoveriesTearNoPayment` and `TestARecoveryTearsNoPaymentBetweenOtherShards`. `TestARecoveryTearsNoPaymentUnderEarlierRules` is marked.
