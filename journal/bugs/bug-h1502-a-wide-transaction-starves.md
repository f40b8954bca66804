# H1502: a transaction on many busy keys starves on full machines

> **Partly superseded** by [one-way-to-wait.md](../one-way-to-wait.md): rules 5 have no reservations, and do not have this bug. What follows is about rules 4.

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

## The fix

Those failed because payments that are tried again take their shards in turn. One holds an account that the wide transaction waits for, and waits for another that it holds.
Only a shard can end that, by aborting a patient transaction, which takes new rules.

Under rules 4 a retry across shards may wait at all of them at once. It has a *reservation* at each, in the state, until it is decided there or its deadline passes.
A transaction that may hold locks elsewhere is aborted, rather than wait for a key that is reserved for its senior. Among those with reservations, the one whose first attempt was earliest is the senior. This is wait-die.

| Rule, on 20 simulated shards that are 45 ms apart, among ten payers | The wide transaction |
|---|---|
| In turn, as before | Refused after 19 s |
| At once, and nobody gives way | Made after 2.3 s |
| At once, with reservations | Made within 1.5 s, 80 times of 80 |

Its script makes 3 of 3. We also weighed keeping reservations in the leader's queue, with no new state. A rogue leader could then abort every transaction, and leave no proof.
A first version kept one bit of 64 for each key. A client could have set them all with keys of its own, and so made others give way.

With 250 rival wide transactions in ten seconds, 65 were made before and 185 now. A pause that grows with the square of the aborts took 24,783 steps, and one that grew evenly 55,796.

**Cost.** A payment that gives way takes another attempt. The state has one more item while a reservation lasts. Nothing changes for a transaction that meets no lock.

**What is left.** Where syncs take seconds, a payment holds its locks for longer than any attempt lives. We tried reservations that outlast their attempt by six seconds, and hold off every newcomer.
The marked test still failed, and a dead gateway could have held accounts for that long. Under rules 1 to 3 no shard can abort a patient transaction, and the three rules above failed.
It is also refused while its keys get more payments than they can take, since each attempt joins their queues at the back. A draft of the scenario `mixed-races` showed that in two runs of two, with queues of 1 to 8 s.
To let it go first would let any client do so for ever ([H3220](bug-h3220-overlapping-locks.md)).

**On full cores.** `mixed-firm-dies` broke row 63 in three seeds of three on three shared cores, and in one of one before the fix of [H3342](bug-h3342-payments-deadlock-with-readers.md).
The transaction on every account was refused for 16 to 17 s. In the run that we looked into, plain calls took 0.1 s at the median, and payments went on at 1 to 2.4 s.
In each of the three, over 50 ranges of accounts were answered while the firm was dead. So we take it for this bug, and not for a lock that stays: an attempt must outwait holders that live as long as it does.
Giving a wide attempt 2 s in place of 1.5 broke the row all the same, in one run, and was not kept.

**Beside a rogue gateway** the fix of H3342 seems to have made it worse. With it, `gateway-cheats` broke row 63 in two runs of four, after 12 and 19 s. Before, it did in one of four, after 10.2 s.
We did not trace that. Payments can now be senior to the wide transaction, which may be why. The fix stays, since H3342 needs no fault.

**Tests.** `TestAWideTransactionIsMadeAmongBusyAccountsOnDistantMachines`, `TestRivalWideTransactionsAreAllMade`, `TestAWaitEndsSoonAfterItsClient`, `TestOnlyWhoMayHoldLocksElsewhereGivesWayToAReservation`
and `TestALeaderTurnsNoPatientTransactionBackOnceAReservationHasEnded`. `TestAWideTransactionIsMadeAmongBusyAccounts` stays marked.
