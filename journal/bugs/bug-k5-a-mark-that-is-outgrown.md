# K5: a gateway that was away served a value older than it had acknowledged

> **Current.** Fixed, with the limits below.

**Found by** an independent, model-run test of the documented limits, at 13fd760d.

**How it showed.** Three members that were cut off from the council acknowledged a write, and then started on older images of their disks. While the gateway was stopped, the ledger grew past its mark and changed epochs again. The gateway then answered 200 with the old value.

**Cause.** A client sees a loss only in a base that is shorter than its mark. Only the epoch just after the mark's has such a base, and the council keeps only the present one.

**Fix.** Each server remembers the bases of a shard's last 2,048 epochs. A client that has missed the epoch after its mark's asks the present members for that base. It uses the shard once two deny nothing, and raises its alarm once two deny the mark. So one rogue can neither hide a loss that both others remember, nor stop a gateway.

**Options.**
- Mark the newest version, and have two members show it. A write's result has no version's hash, a transaction leaves its versions in a later entry than the one that its client sees, and replaced versions expire.
- Have the councillors keep old epochs. Their certificates would convince by themselves, but a gateway could then not start without the council, and the keys of retired councillors may have leaked.
- Keep the bases in the shard's state, so that fills bring them. That needs new rules, and adds to what an auditor trusts.

**Cost.** About 25 bytes for each epoch of each seat. A client that skips an epoch waits one round trip, and must reach two members. Members of 13fd760d count as remembering nothing.

**Limits.** It detects a loss and undoes none. It misses one if two of the present members have joined since, or if three machines were resumed within one epoch. Listings and watches raise no mark.

**Tests.** `TestAClientThatWasAwayNoticesALossOfAnEpochThatItMissed`, `TestOneMemberCannotHideALossFromAClientThatWasAway`, `TestOneMemberCannotAlarmAClientThatWasAway`, and a case of `TestAShardThatGoesBackIsRefusedUntilItIsRecovered`.
