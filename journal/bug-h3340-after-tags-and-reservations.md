# H3340 to H3343: stalls that two fixes caused or left

> **Current.** H3343 and a rest of H3342 are open, and the others are fixed.

**Found by** an independent, model-run test of the fixes of [H2015](bug-h2015-tag-stalls-on-other-shard.md) and [H1502](bug-h1502-a-wide-transaction-starves.md).

| | How it showed | Cause | Fix and test |
|---|---|---|---|
| H3340 | 100 ms from its servers, a watch of a tag hardly caught up | Its cursor learnt how far it could ask, and never used that | It does: `TestAWatchOfATagCatchesUpFromAfar` |
| H3341 | Beyond 64 tags, four watchers of locked keys stopped their shard's others | They kept all four places for catching up | Each try has a time limit, and those that were in vain queue apart: `TestLockedWatchersThatAreBehindHoldUpNoOther` |
| H3342 | Wide readers in a loop had 12 payments of 28 refused | A payment gave way, however old it was | After 1.5 s it waits ([H3220](bug-h3220-overlapping-locks.md)): `TestOverlappingLocksKeepNobodyOut` |
| H3343 | A committed payment, whose add waits behind a stalled one, stops ranges over its other keys on that shard | It stays unfinished, and all its keys count | None: `TestATagIsReadThoughItsPaymentWaitsBehindAStalledOne` is marked |

Run again on full cores, H3342's script had 1 payment of 33 refused, and 22 wide reads of 78. So such readers still cost payments more than under rules 3.

**What is left of H3342.** The script's load was simulated for 15 s, with seeds 0 and 1. These are the payments refused, of all in both runs:

| Latency | Rules 4 | Rules 4, if no payment ever waits | Rules 3 | Test |
|---|---|---|---|---|
| 25 ms | 0 of 94 | 1 of 69 | 0 of 234 | `TestWideReadersDoNotStarvePayments` |
| 50 ms | 5 of 47 | 4 of 45 | 0 of 112 | `TestWideReadersHaveNoDistantPaymentRefused` is marked |
| 100 ms | 10 of 26 | 10 of 26 | 1 of 54 | |

So the fix does not help on distant machines. The cause there is not known, and no further mend was tried.

**Mend to try for H3343.** Have the state say which of a decided transaction's keys still wait. The keys' own locks will not do, as a false state could then frame a server.
