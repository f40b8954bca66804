# After the switch to rules 6, the repeat of a named batch pays what was called short

> **Current.**

An independent, model-run test found it, by the script `named-batch-pays-after-the-switch`. It is open.

**How it shows.** Under rules 5, a batch with an idempotency key gets `denied` and `short`, as its firm has no right to the payer's first record. The union switches to rules 6, and the payer is funded.
The same request then pays the second payment. Its record still keeps it from being paid twice.

**Cause.** The copies of a call [agree by claims](bug-named-batch-pays-after-a-grant.md). Rules 5 deny the claim at the first record, so it lies at the second. Rules 6 allow it at the first, so the repeat takes itself for the first copy.

**Considered.** None of these was built, as none is both small and plainly safe.

|Option|Why not|
|---|---|
|Under rules 5, say `unknown` for the unpaid payments if the first claim was denied|Such a batch would never learn that a payment is denied or short, though no copy follows|
|Under rules 6, claim where the last charter with rules 5 would have|The claim would stay bound to old rights for good, or move again on the day when that ends|
|Under rules 6, also look for a claim at each later record that the firm may use|The most promising. But the look must leave no claim, and a copy under rules 5 may claim just after it, as shards switch at different moments|

**Meanwhile.** Repeat no such batch across the switch. A proxy's late copy cannot be ruled out, so cancel a short payment by creating its record.

**Test.** `TestTheRepeatOfANamedBatchPaysNothingAfterTheSwitchToRules6`, which is marked as open.
