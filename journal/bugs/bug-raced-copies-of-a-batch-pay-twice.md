# Under rules 5, raced copies of a batch paid twice

> **Current.** Mended.

**Found by** an independent, model-run load. It races three copies of each named batch, freezes and cuts gateways, and deletes the records at the first answer.

**How it showed.** Runs of about 340 calls paid 5 and 13 payments twice. A third run, of 366 calls, paid 5 twice, in four calls.

**Cause.** In each of those four, one record held something else at first. That fits one story: a copy saw the record and left that payment out, and a held copy sent another transaction, which arrived once the records were deleted.
Each transaction had an idempotency key from its own text, so the two did not meet. The figures of 5 and 13 are too few to blame the mend between them.

**Mend.** The copies take turns. A payer's transactions are numbered, and the number is the idempotency key, so only one transaction can have it. A copy that finds its number used looks at its records again, and takes the next.
Rules 5 store that key with a transaction's lowest key, which differs between splits. So each also compares an anchor: a key below all the others, on the payer's shard, which is never written.

| Option | Why not |
|---|---|
| Pay only if the payer's account is unchanged since the look | Every named batch would lock a busy account alone, and starve |
| The call's own lowest key as the anchor | It may be a payee's, whose stopped shard would then stop all the payments |
| Give each copy a span of time, as its transactions' deadline | A takeover would wait seconds, and each look would need a date |
| Only the first copy pays | Its death leaves every payment unknown. It is kept for a firm that may name no anchor |

**Cost.** Under rules 5, each transaction of a named batch has one more comparison, and a later copy one more claim. In a union that began under rules 5, a later copy takes turns under rules 6 too, since the first may have been held across the switch.
A firm may name no anchor if the union shuts all keys by default and grants accounts one by one. Its later copies then say `unknown` for what is unpaid, and the caller needs a new idempotency key.

**A bug in that mend,** which a second independent test found (`repeat-of-a-long-batch-never-ends`). A later copy tried each used number in turn, and read all its open records after each. So once a batch of 1,024 had outlasted one time-out, its repeats never reached a free number: 38 were paid, for good.
A copy now finds the first free number by doubling and halving, with claims that store nothing, and then looks once (`TestUnderRules5ALateCopyOfALongBatchSoonFindsItsTurn`).
It so no longer meets an earlier transaction with the same text, but for the first. That had stopped some repeats after a restore had lost their records, which rules 5 do not promise.

**Not covered.** The other order across the switch: the first copy begins under rules 6, and a later one's gateway has yet to hear of them. That was reasoned, and not tried. It lasts while the amendment spreads.

**Afterwards.** The same load paid nothing twice in three runs of 20 s, of 347, 356 and 334 calls.

**Tests.** `TestUnderRules5AnOvertakenCopyOfABatchPaysNothingThoughItIsSplitOtherwise`, `TestUnderRules5AnOvertakenCopyOfABatchPaysWhatIsLeft`, `TestUnderRules5OnlyTheFirstCopyPaysIfTheyCannotTakeTurns` and `TestACopyOfABatchFromBeforeTheSwitchToRules6PaysNothingOnceItIsOvertaken`.
