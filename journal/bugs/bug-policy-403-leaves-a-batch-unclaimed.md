# A policy's 403 for a whole batch claimed nothing

> **Current.** Mended for a named batch whose caller may read a payer's account. Otherwise open.

An independent, model-run test found it, by the script `policy-403-leaves-a-batch-unclaimed`.

**How it showed.** A policy let a caller neither pay nor read the records. Its named batch got 403, and the repeat paid after a grant. The repeat of a paid batch got 403 once the rights were gone.

**Cause.** The gateway denied such a call before it made any claim.

**Mend.** A named call makes its claims if the caller may read a payer's account, beside which they lie. [Transactions](bug-policy-denies-a-paid-repeat.md) have a like rule. The first copy closes the call, and only then gets 403. A later one says `unknown`.

**Cost.** Such a denial takes two claims for each payer, and is refused while the payer's shard is stopped.

**Still open,** by choice. A caller that may read neither a record nor a payer gets 403 at once, as does a batch with no idempotency key. A first copy's 403 also says nothing of a call under another key.
To claim for any caller would let one that the policy does not list fill the firm's quota. To say `unknown` would take the 403 from every stranger.

**Tests.** `TestAPolicyThatHidesTheRecordsCallsNoNamedBatchUnpaidFalsely`. `TestAPolicyThatHidesThePayerTooCallsNoNamedBatchUnpaidFalsely` is marked.
