# W2220, W2200: the repeat of a payment with two records heard "no effect"

> **Current.** Fixed.

**Found by** two independent, model-run tests: of clients and connectors, and of the core.

**How it showed.** A payment compared its record, and created that and a second one. Its repeat got 403, though the money had moved.

**Cause.** The second record's shard saw no comparison. It denied the put over a key that the client may only create, though that branch was not taken.

**Fix.** Under rules 4 such a put is a refusal of its branch, and denies the transaction only if the branch is taken. Under earlier rules the client calls such a denial an unknown outcome, and says to read the record.

**Cost.** Votes have a sixth fault, which both verifiers know. Under earlier rules a true denial of that shape is "unknown" too.

**Tests.** `TestAPutIsDeniedOnlyInTheBranchThatIsTaken` and `TestTheRepeatOfAPaymentWithTwoRecordsIsNotCalledRefused`.
