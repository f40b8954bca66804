# A late copy made a write that had got 403

> **Current.** Mended for the copies that the supplied nginx.conf makes, which operators must install anew. Open for a caller's own repeat.

It was found by reasoning, while [the same bug in batches](bug-short-payment-is-paid-behind-nginx.md) was mended. It had a marked test, and no script.

**How it showed.** nginx sent a payment to two gateways. One answered 403. An amendment granted the right, or the quota had room again, and the other copy then paid.

**Cause.** A shard stores no idempotency record of a denial, since a denial is about one client.

**Mend.** Behind a proxy, a gateway stores the write's idempotency key before it says 403, by a transaction that does nothing else. A later copy finds that, and gets 403 too. If another copy has ended first, the answer is "unknown". That goes for transactions, puts and deletes.

|Option|Result|
|---|---|
|Shards store denials|It needs new rules, so it would do nothing under rules 5. A client with no rights could fill every shard that a transaction names|
|Only a repeated request is made final|nginx works out its headers once, so a gateway cannot tell which try it has|
|Every denial with an idempotency key is made final|A caller with no proxy may correct a denied request under the same key, and `TestAComparedValueLeavesAMemoOnlyWithItsOutcome` demands that|
|Under rules 5, say "unknown" if the claim is denied|Every plain mistake of rights behind nginx would be a 504, which its caller repeats for ever|
|Under rules 5, claim with some other key|Each later copy would have to look there too. Where a rule shuts all keys by default, there is no such key|
|The claim compares the lowest key|That is often an account, and a comparison waits for all its adds. At a quota every payment would do so. So the claim names an account by an add that never happens|

**Cost.** A 403 behind nginx takes one more transaction, or two. A caller's own idempotency key is used up too, so its next try needs a new one.

**Limits.** Under rules 5 the claim needs some right to the lowest key. A denial by a gateway's own policy is made final only for a transaction whose caller may read its record. Otherwise a caller with no rights could make the gateway write, and use up the idempotency keys of other programs.

**Second mend.** Those limits have one cause: a gateway cannot tell whether another has had the write. nginx can, and already judges a 503 so. It now passes on a 403 for a write only if each earlier gateway refused it or was never reached, and otherwise says 504.
That covers every kind of denial, needs no write, and gives a caller with no rights no power. nginx drops the body of an answer that it judges, so a gateway repeats a 403's body in a header.

**Its cost.** While a gateway is frozen, a denied write that went there first gets 504, even if the denial was made final. Behind the new configuration, a gateway of ead48d02 gives a 403 with no reason.

**Still open.** A caller's own repeat of a write that was left unknown can get such a 403 while the first copy is still held. nginx knows nothing of the earlier call, and only a stored idempotency key could stop that copy.
Rules 5 let the firm store none. For a policy's denial the gateway could, but then any program with no right to a key could use up another's idempotency keys there, since those count for a whole firm and a shard cannot say who has claimed one.
To count them for each caller would break every repeat that spans the upgrade or comes by another door. So `TestALateCopyOfAPutThatAPolicyDeniedPutsNothing` and `TestUnderRules5ALateCopyOfADeniedPutPutsNothing` stay marked.

**Tests.** `TestALateCopyOfADeniedPaymentPaysNothing`, `TestALateCopyOfADeniedPutPutsNothing` and `TestALateCopyOfAPaymentThatAQuotaDeniedPaysNothing`. `TestToolsNginxCallsNoWriteDeniedThatALateCopyMayMake` has both limits behind nginx.
