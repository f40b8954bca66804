# H1341: too many payments among many accounts left nearly none made

> **Current.**

A transaction waited for room at each of its shards, and an idle shard always has room. Among thousands of shards most are idle at any moment, so nothing waited. Votes came after their deadlines, and attempts were made again.

Now [a gate](../../internal/session/txngate.go) lets no more first attempts be under way than have ended in the last 875 ms, and sheds the rest before they begin.
The test is `TestAnExcessOfPaymentsAmongManyShardsIsRefusedToo`, whose scripted shards have room for about 1,200. The last column is from two runs each on three shared cores:

    ledgerwatch-lab bench --servers 4 --firms 4 --shards 333 --value-size 200 --timeout 5s --payments 10000 --rate 3000 --duration 12s

| | Made in the test, and left in doubt | Made a second |
|---|--:|--:|
| Before | 227, 19 | the books could not even be checked afterwards |
| Counting the steps that are expected for each line-up, and not for each shard | 158, 26 | 1,175, 1,213 |
| One more [window](../../internal/window/window.go), for all steps | 217, 17 | 311, unchecked |
| No more steps than were answered in 300 ms | 526, 0 | 828, 274 |
| **The gate** | 1,049, 0 | 1,173, 1,213 |

The first fails where line-ups are many and slow, since each has some room to spare. The next two kept a transaction waiting in its shard's queue.
We believe that this undid them: a shard that has calls and answers none is taken for stalled, so nothing there is shed, and it is sent reads to see whether it serves.
