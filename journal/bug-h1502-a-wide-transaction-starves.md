# H1502: a transaction on many busy keys starves on full machines

> **Current.** Open. It needs real processors to be full: `taskset -c 0 bin/blackbox -seed 48271 -only gateway-abandons` shows it.

The check from outside broke row 63 in all five scenarios with a rogue gateway, which played together on a full machine. The transaction that locks all 47 accounts was refused after 17 to 19 s.
In the one that we looked at, payments went on meanwhile, but took 0.7 to 1.7 s at the median. So locks did end.

Our guess is that a patient attempt waits in each shard's queue in turn, and the sum outlasts its deadline of 2 s. Each new attempt then begins at the back.

| Two of those scenarios, or one | 05762c7a's programs | e0351e06's |
|---|---|---|
| On all cores, beside other work | Held | Held |
| On one core | Broken | Broken |

So it is no new fault. The check's banks now also pay by STM, which adds exclusive locks.
