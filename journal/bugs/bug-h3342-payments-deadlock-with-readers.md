# H3342: wide readers had payments refused

> **Partly superseded** by [one-way-to-wait.md](../one-way-to-wait.md): rules 5 have no reservations, and do not have this bug. What follows is about rules 4.

**Found by** an independent, model-run test of that fix.

**How it showed.** Under rules 4, with no fault, twelve callers read 24 accounts in a loop. At a round trip of 100 ms, 9 payments of 25 were refused, and 27 reads of 68.

**Cause.** Only a transaction on over three shards grew senior, so a payment gave way however old it was. A first fix made it stubborn after 1.5 s, which did not help on distant machines.
A trace of every attempt showed stubborn ones ending at their deadlines. Such a payment holds one account and waits for another, which a reader holds that waits for the first. All who want either account wait with them.
Every second attempt was also impatient, and nearly always in vain.

**Fix.** A transaction that has given way now waits at all its shards at once, and so grows senior. At first every retry did, which caused [H3545](bug-h3545-more-rivals-than-reservations.md). The rules are unchanged.
It is stubborn only for one attempt after each six times that it has given way ([now nine](../the-deciding-shard.md)), since [a rogue can claim any age](bug-h3220-overlapping-locks.md).

These are the writers' calls made and refused, on 12 simulated shards, in two seeds of 15 s:

| Readers, writers, latency | Rules 3 | Before | The fix | Every retry, stubborn after four | Every retry |
|---|---|---|---|---|---|
| 12, 4 that pay, 50 ms | 108, 0 | 35, 4 | 73, 0 | 80, 0 | 74, 0 |
| 12, 4 that pay, 100 ms | 60, 0 | 27, 4 | 25, 6 | 39, 0 | 39, 0 |
| 4, 10 that pay, 100 ms | 176, 0 | 44, 20 | 100, 1 | 123, 0 | 143, 0 |
| 2, 80 that pay, 50 ms | 2,676, 1 | 746, 50 | 2,095, 0 | 2,431, 0 | 2,567, 0 |
| 1, 41 that put two keys, 10 ms | 3,171, 10 | 359, 44 | 2,332, 0 | 3,285, 0 | 3,285, 0 |
| 1, 121 that put two keys, 15 ms | 2,102, 150 | 277, 366 | 1,582, 69 | 1,577, 60 | 1,643, 23 |

So one reader had been enough to take nine tenths from busy writers. With every retry senior, the script made 55 payments of 55, and 204 reads of 205.

**Cost.** Payments take turns with wide readers, which rules 3 often refused. One that has given way locks all its shards together, and writes a reservation at each.

**Tests.** `TestWideReadersHaveNoDistantPaymentRefused`, `TestWideReadersDoNotStarvePayments`, `TestAWideReaderHasNoBusyWriterRefused`. `TestWideReadersHaveNoVeryDistantPaymentRefused` is marked.
