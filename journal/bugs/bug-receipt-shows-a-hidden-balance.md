# A receipt showed what the policy hides

> **Current.**

Found by an independent, model-run test: `receipt-shows-a-hidden-balance`.

**How it showed.** A caller that could only credit an account asked whether it exists, beside a comparison of its own account's value. The receipt had the other value's digest and salt, and guesses gave the balance.

**Cause.** The policy judged the request as it was sent. But the gateway reads more than that with its firm's rights, and passed on whatever the shards had signed.

**The same mistake elsewhere.**

| Call | What it told |
|---|---|
| A transaction that only compares and reads | The record of each compared key, with its length and digest |
| A put with `ignore_value` (`ignore-value-shows-a-hidden-value`) | The old value's digest and salt |
| A write whose condition fails | The key's revision, in the text, the `ETag` and the receipt |
| A Txn with a lease or a range | The compared keys' revisions, the deleted keys' names, and the salted digest of the names of the lease's other keys |
| A delete of a range | How many keys it has. With the limit of 128 keys, that can find names without deleting any |

**Mend.** Two rules.

1. As in the charter, what the gateway must get or list in order to serve a call needs `read`: every compared key if any value is compared, `ignore_value`, `ignore_lease`, and a range that is deleted.
2. `mayShow` withholds a receipt unless the caller may read each record in it. It goes by what was sent to the shards, and so covers calls that the gateway rewrites.

Leaving out only the salt would not do: a number's length is its order of magnitude, and signatures cover that.

**Cost.** Those calls need `read`. A caller that may not read the leases' records gets no receipt of a put with a lease. Payments keep theirs.

**What remains.** The receipt of a write that replaces a record has that record's revision. And a gateway does not sum a caller's blind adds, as a shard does a firm's:
some 8,000 adds of 2⁵⁰ to one key reach overflow, and so [show its amount](bug-balance-found-by-overflow.md). Outside balanced books nothing stops those.

**Tests.** `TestNoCallTellsWhatThePolicyHides` makes some 170 calls under each single right, and searches all that comes back. `TestAReceiptIsWithheldOnlyIfItShowsAHiddenRecord`.
