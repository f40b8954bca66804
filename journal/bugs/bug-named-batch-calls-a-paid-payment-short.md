# The repeat of a named batch called a paid payment short

> **Current.**

An independent, model-run test found it, by the script `named-batch-calls-a-paid-payment-short`.

**How it showed.** A batch with an idempotency key had one short payment and one that was paid. A restore lost the paid one's record. The repeat said `short` of both. The mend of [the late copy](bug-short-payment-is-paid-behind-nginx.md) had brought this in.

**Cause.** The repeat of a call that has ended sends no transaction, and so meets no mark. It took every absent record for short.

**Mend.** It goes by [the same rule as a denial](bug-lost-record-repeat-is-denied.md). It also reads the head of the record's history, so that a record which was deleted is not taken for one that was never put. In both cases it says `unknown`.

**Cost.** One more read for each short payment of such a repeat. For two days after a recovery, the repeat says `unknown` of the truly short ones on that shard too. A call under a new idempotency key then gets the exact answer. A payment that the charter had denied is still called `short` by the repeat, whose `error` says "short or denied".

**Test.** `TestAnAbsentRecordOnARecoveredShardShowsNothingUnpaid` and `TestTheRepeatOfANamedBatchCallsNoDeletedRecordShort`.
