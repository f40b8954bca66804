# H3340 to H3343: stalls that two fixes caused or left

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes of [H2015](bug-h2015-tag-stalls-on-other-shard.md) and [H1502](bug-h1502-a-wide-transaction-starves.md).

| | How it showed | Cause | Fix and test |
|---|---|---|---|
| H3340 | 100 ms from its servers, a watch of a tag hardly caught up | Its cursor learnt how far it could ask, and never used that | It does: `TestAWatchOfATagCatchesUpFromAfar` |
| H3341 | Beyond 64 tags, four watchers of locked keys stopped their shard's others | They kept all four places for catching up | Each try has a time limit, and those that were in vain queue apart: `TestLockedWatchersThatAreBehindHoldUpNoOther` |
| H3342 | Wide readers in a loop had 12 payments of 28 refused | A payment gave way, however old it was | [Apart](bug-h3342-payments-deadlock-with-readers.md) |
| H3343 | A committed payment, whose add waits behind a stalled one, stops ranges over its other keys on that shard | It stays unfinished, and all its keys count | [Apart](bug-h3343-freed-keys.md) |
