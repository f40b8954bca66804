# A paid payment was called denied once its record was lost

> **Current.**

An independent, model-run test found it, by the script `lost-record-repeat-is-denied`.

**How it showed.** A restore lost only a payment's record, and its consent or right had lapsed by then. The repeat got 403, though the debit and the credit stood.

**Cause.** A denial stood once the record was seen to be absent. The shards deny before they look for a mark.

**Mend.** An absent record shows "not paid" only if its shard has had no recovery in the last two days. `session.MayHaveLost` says so to every answer that rests on a look alone: the charter's denials, a policy's, and a batch's. It needs no new rules.
The second day covers a payment that was made after the recovery was proposed.

**Not built.** To ask the other shards for their marks would be exact. But the first denial ends a vote, and a sender whose rights have lapsed may not even name the accounts. It would need a new kind of request.

**Cost.** For two days after any recovery of a record's shard, a payment that is denied gets 504 or `unknown`, even if it was never made. Its `error` has the reason for the denial. A firm that was never allowed to send it still gets 403 from the charter. The days are counted by the gateway's or client's own clock.

**Test.** `TestAnAbsentRecordOnARecoveredShardShowsNothingUnpaid`.
