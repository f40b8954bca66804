# H1403: transactions that were stuck at one shard held up all others

> **Current.** Fixed.

A client lets only so many transactions across shards [be under way](../faster-payments.md), and at least 64. Those that waited for a stalled shard kept their places for 1.5 s, and could take them all.
One now gives its place up once that shard has over 16 calls, and has answered none for 300 ms. Silence alone would not do: in an overload among hundreds of shards, each has a call or two and is silent for long.

| In the simulator, sent to the stalled shard | The slowest on other shards, before | Now |
|---|--:|--:|
| 500 a second | 1,248 ms | 29 ms |
| A burst of 100, and 50 a second | 1,526 ms | 320 ms |

The overloads of real processes were not measured again.

**Test.** `TestTransactionsThatAreStuckAtOneShardSoonMakeRoomForOthers`.
