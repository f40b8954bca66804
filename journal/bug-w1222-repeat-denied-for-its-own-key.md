# W1222: the repeat of a payment that was made heard "denied"

> **Current.**

Under the manual's own access rules, a payer may only create a payment's record. If it repeated the payment with an idempotency key, the record existed, so the repeat was denied.
A caller that had got a 504 thus got a 403, "with no effect", for money that had moved.

If the record and the memo are on different shards, the coordinator now lets no denial stand until the memo's shard has voted, and that shard's cause counts. That needs no amendment.
If they share a shard, the reference must look at the memo before it looks at the record. That is in version 3 of the rules. A client that lacks a right altogether is still denied first, and learns nothing of the memo.

`TestARepeatIsNotDeniedForTheKeyThatItHasCreated` is in both packages.
