# While a few shards are stopped, other payments fail

> **Current.** Open.

**Found by** [a measurement of payments](../the-last-builds-figures.md).

**How it shows.** With 83 shards of 2,000 stopped, 3 to 6% of the payments that named none of them failed, on a crowded host.

**Cause.** Most likely the failover of the paused servers' other shards, on full cores, and not the stopped shards. In the simulator, 16 slow servers had 96 shards, and payments had 2 s. These are the failures among payments that name no stopped shard, in the 8 s after two servers paused:

| Payments a second | Two that stop some shards | Two that stop none |
|---|--:|--:|
| 50 | 7 | 18 |
| 70 | 2 | 15 |

All but one of those began in the first 2 s. On servers whose work takes no time, and with 10 s for each payment, none failed.

**Fix.** None was tried.

**Test.** None, since the simulator shows only the failover. `ledgerwatch-lab bench --payments 8 --stall` shows it on a crowded host.
