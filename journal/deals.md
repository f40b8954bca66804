# Judging every kind of transaction

> **Current.**

**The problem.** At 13fd760d both checks paid among three keys, and took "short" to be true if the funds had been lacking at any moment. They missed a score of bugs in transactions.

**The simulator.** With `--deals`, clients send transactions of 3 to 128 keys, with compared values, records and idempotency keys, and repeat them through any client of their firm.
Storms add dead gateways, pauses of 13 s, leaps of up to 25 hours, and every kind of amendment. Each answer is held against the same transaction, run alone at its revision on the final ledgers.
The comparing of values moved to package `comparing`, so that the real code runs. What package `client` does with histories is still left out. Of the first 200 seeds, four found [two bugs](bugs/bug-w3221-found-by-deals.md), and three found faults of the simulator.

**From outside.** The scenarios `mixed-*` do the same on real processes, and every bank now holds "short" to its revision.

**Plants.** Each takes one mend out. They run with `LEDGERWATCH_PLANTS=1`.

| Bug | Storms, within 40 seeds | A simulated script | From outside |
|---|---|---|---|
| W2005, W2011, W2012, L2008, K6 | Noticed | | Noticed |
| H2001, H2002, H2003 | Not tried | Noticed | Not tried |
| L2004 | Missed | Noticed | Not tried |
| W2007, W1222 | Missed, so their plants were dropped | | Not tried |

Under rules 5 the plant of L2008 has memos lapse by the clock, not by age. Its older form is aimed at a test of rules 4. Storms no longer noticed `forget-peers` within ten minutes, so it has a script.

The other mends have only their own tests.
