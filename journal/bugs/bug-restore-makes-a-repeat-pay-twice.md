# A repeat paid twice after a restore

> **Current.**

An independent, model-run test found it, by the script `restore-makes-a-repeat-pay-twice`.

**How it showed.** A restore lost a payment's record. The repeat took `then`, and debited a payer whose shard had lost nothing.

**Cause.** Only the record's shard kept anything that named the payment.

**Mend.** Under rules 6, each other shard that a payment changes keeps a mark of its record for a day. [What stops a repeat](../what-stops-a-repeat.md) has the options and the cost.

**Tests.** `TestAnyShardThatHasKeptItsPartStopsARepeat`, `TestARepeatPaysOnceThoughItsRecordIsLost`, and `TestARecordThatWasDeletedOnPurposeServesAgainAfterARecovery`.
