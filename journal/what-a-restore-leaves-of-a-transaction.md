# What a restore leaves of a transaction

> **Current.**

An independent, model-run test looked at transactions that one shard has lost and others have kept. It found two wrong answers. Rules 4 had both.

## A repeat paid twice

Only the shard of the lowest key kept the idempotency record. Once a restore had lost it, a repeat applied again on the payer's and the payee's shards, which had lost nothing.
If that key was only compared, `torn` saw nothing amiss either. A repeat that compared a lost value heard "else", and one whose `version` had recurred heard "invalid".

|Option|Result|
|---|---|
|Call it a part of the loss|Healthy shards would take money twice|
|A restored shard answers "unknown" where it has no record|An idempotency key has no date, so that stops all such payments for a day|
|Only the participants that write keep it|Saves records on shards that are only read, but the rule then depends on the branch. Not built|
|**Every participant keeps it**|Chosen. A part and its record are lost only together|

Any shard's word that it is a repeat now counts above other causes. The tries of a transaction that compares values name only some of its keys.
So once the lowest key's shard has been recovered, each names a key on every shard, and a read that was made before the news is made again.

It costs two more items in the trie, for a day, on each further shard of a transaction that has an idempotency key. That was not timed. Transactions without one pay nothing.

A payment that relies on a *record* applied again if that record was lost. [Rules 6](what-stops-a-repeat.md) mend that.

Tests: `TestARepeatAppliesOnNoShardThatHasKeptItsPart`, `TestARepeatPaysOnceThoughItsLowestKeyIsLost`, and the scenario `restore-late-disk`.

## `torn` missed a lost delete

A delete that finds nothing leaves no version, so `torn` lists a missing one only if a restore may have lost it. It ruled that out for a revision over two seconds below the last version in the base.
But a shard can wait for an outcome for any time, while it makes other writes. If the backup catches that, and the others have since forgotten the commit, the restored shard aborts.

Only the shard's settled revision at the base would be a true bound, and no client can learn that. So there is now no lower bound, and the manual no longer advises `--since`.
The price is that after a lossy restore, all earlier deletes of absent keys on that shard are listed as unsure. `TestOnlyALossyRecoveryPutsADeleteInDoubt` demanded the wrong bound, and now demands the listing.
