# A denial named the keys that the policy hides

> **Current.**

Found by an independent, model-run test: `lease-denial-names-hidden-keys`.

**How it showed.** A caller with the right `leases` asked for each lease's keys. Each denial quoted a key that it could not read. So did the denial of a revoke.

**Cause.** The gateway judged keys that it had found by the method for keys that a caller has sent, which quotes them.

**Mend.** A lease's keys have methods of their own, whose denial names only the right. No other call judges keys that the gateway has found.

**Cost.** The access log's line for such a denial names no key either.

**Test.** `TestNoCallTellsWhatThePolicyHides`, as for [receipts](bug-receipt-shows-a-hidden-balance.md).
