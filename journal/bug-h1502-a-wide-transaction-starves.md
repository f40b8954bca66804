# H1502: a transaction on many busy keys starves on full machines

> **Current.** Open. `TestAWideTransactionIsMadeAmongBusyAccounts` shows it.

The check from outside broke row 63 in all five scenarios with a rogue gateway, which played together on a full machine. The transaction that locks all 47 accounts was refused after 17 to 19 s.
In the one that we looked at, payments went on meanwhile, but took 0.7 to 1.7 s at the median. So locks did end.

Our guess is that a patient attempt waits in each shard's queue in turn, and the sum outlasts its deadline of 2 s. Each new attempt then begins at the back.

| Two of those scenarios, or one | 05762c7a's programs | e0351e06's |
|---|---|---|
| On all cores, beside other work | Held | Held |
| On one core | Broken | Broken |

So it is no new fault. The check's banks now also pay by STM, which adds exclusive locks.

## The cause

An independent, model-run test of overload showed it on idle machines that are 30 ms apart. An impatient attempt aborts if any key is locked. A patient one takes its shards one at a time, and lives for 1.5 s.
In a trial, a transaction on over eight shards was patient at all of them at once, and 9 of 9 were made. That gives up freedom from deadlock, and was not tried under overload, so it is not in the code.

Three milder rules were tried against the marked test. Waiting at all shards at once failed, whether from the first patient attempt or the second.
Taking in turn only the shards where a lock had been met, and then the rest at once, passed one case of two. None was kept.
