# W1222: the repeat of a payment that was made heard "denied"

> **Current.**

Under the manual's own access rules, a payer may only create a payment's record. If it repeated the payment with an idempotency key, the record existed, so the repeat was denied.
A caller that had got a 504 thus got a 403, "with no effect", for money that had moved.

If the record and the memo are on different shards, the coordinator now lets no denial stand until the memo's shard has voted, and that shard's cause counts. That needs no amendment.
If they share a shard, the reference must look at the memo before it looks at the record. That is in version 3 of the rules. A client that lacks a right altogether is still denied first, and learns nothing of the memo.

`TestARepeatIsNotDeniedForTheKeyThatItHasCreated` is in both packages.

An independent, model-run test of the documented limits later showed it on a real union at rules 2. Now a client calls a denial "unknown" whenever the shard did not look for the memo, and some version of the charter would have let the write pass (`session/denials.go`).
So under rules 1 and 2 a true collision with an idempotency key is "unknown" too. Under rules 1 to 3 so is a write with one for which the client has lost the right (W2011).
One gap is left there: for the moment in which a client lacks the amendment that took away its right only to create, it takes the denial for a collision.
The tests are `TestUnderTheFirstRulesARepeatIsNotCalledRefusedForTheKeyThatItHasCreated` and `TestBeforeRulesFourARepeatIsNotCalledRefusedAfterAChangeOfRights`.
