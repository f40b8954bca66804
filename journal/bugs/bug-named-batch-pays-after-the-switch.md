# After the switch to rules 6, the repeat of a named batch paid what was called short

> **Current.**

An independent, model-run test found it, by the script `named-batch-pays-after-the-switch`.

**How it showed.** Under rules 5, a batch with an idempotency key got `denied` and `short`, as its firm had no right to the payer's first record. The union switched to rules 6, and the payer was funded. The same request then paid the second payment.

**Cause.** The copies of a call [agree by claims](bug-named-batch-pays-after-a-grant.md). Rules 5 denied the claim at the first record, so it lay at the second. Rules 6 allowed it at the first, so the repeat took itself for the first copy.

**Mend.** The claims lie at [the place that the firm could use first](../what-stops-a-repeat.md#a-named-batch-relies-on-nothing-that-can-be-undone), which no later right changes.

**Test.** `TestTheRepeatOfANamedBatchPaysNothingAfterTheSwitchToRules6`. While it was marked it expected `denied` for the first payment. The repeat may not read that record, so it says `unknown`, as it does without a switch.
