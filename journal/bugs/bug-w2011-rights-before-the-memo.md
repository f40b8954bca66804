# W2011: shards judged rights before they looked for a memo

> **Current.** Fixed under rules 4. Under earlier rules the client reports such a denial as an unknown outcome.

**Found by** an independent, model-run test of size and the passing of time.

**How it showed.** A payment was made, and the firms closed its prefix. Its repeat heard "refused, with no effect".

**Cause.** Rights came first, so that a client with none would learn nothing of a memo.

**Fix.** Under rules 4 a memo of the very same call answers any active client of its firm. A call with another body was denied as before, until [W3425](bug-w3425-denied-in-another-form.md).

**Cost.** A client with no right learns the outcome of its own firm's call, if it knows that call and its idempotency key.

**Test.** `TestARepeatGetsItsOutcomeAfterItsRightsAreGone`.
