# A2072: honest followers could not answer a challenge

> **Current.** Fixed, but for the entry that opens an epoch, which is A2330.

**Found by** an independent, model-run test of accountability, at 13fd760d.

**How it showed.** A leader sent 50 valid entries of 512 KiB each, passed on no receipt, and challenged its followers' vouches. Both were still suspected 75 s later. With other steps, both admitted a loss, though they had lost nothing.

**Cause.** There were three sets of bounds. An answer must replay from a checkpoint with a receipt, within 16 MiB. A follower vouched for 32 MiB beyond its newest receipt. And the prover checked only some of what a reader does.

**Fix.** A member vouches for at most two segments beyond a checkpoint with a receipt (`evidence.Reach`), and the reference keeps each segment under half of the bounds.
A follower counts checkpoints by the leader's vouches, so a stand-in can too, and it stops at the first false one. A leader keeps the same bound. The prover applies all the readers' bounds.
A server never admits the loss of a ledger that it has found too large to show.

**Cost.** A leader waits while two checkpoints lack their receipts. An older leader does not, so with such a window it must send some entries again.

**Tests.** `TestAFollowerCanDefendItsHighestVouchThoughItGetsNoReceipts`, `TestNoMoreOfALedgerIsReadThanEvidenceCanHold`.
