# Contended shards are taken in turn

> **Current.**

## The problem

Under [one way to wait](one-way-to-wait.md), `blackbox -only mixed-races` broke promise 63. In the run that was studied, the median payment went from 0.12 s to 8 s
within six seconds of the racers' start. It stayed at 1 to 8 s for 80 s after they had stopped, at under half of the load.

`TestRacersAtTheirFloorsHoldUpNobodyForLong` has that mix in simulated time. The collapse has a threshold. With 15 ms between machines the rule of one way to wait beat the design of 198e74b0
(medians of 111 to 179 ms, against 263 to 311). With 22 ms it collapsed in all three seeds, and 198e74b0 had medians of 0.7 to 0.8 s, with 73 to 108 of 1,470 refused.

## Where a busy key's time went

A trace of every step at every leader gave this for twelve busy keys, over six seconds of one collapse. The run had 714 commits, 8,231 aborts for conflicts and 2,167 lapses.

|The key was|Share of the time|
|---|--:|
|Held by an attempt that had all its votes|6 to 44%|
|Held by one that waited elsewhere, and then committed|2 to 34%|
|Held by one that waited elsewhere, and was then aborted|19 to 66%|
|Held by one that had been aborted, and the shard did not know yet|0 to 37%|
|Free, and kept for a waiter|0 to 11%, and 60% at one|

So neither marks nor polls were the cause. Attempts took some keys and waited for others. Near a floor adds do not commute, so a shard lets a batch of younger ones pass an older one that is unsure.
That one had them all aborted at once, and they all came straight back. The work wasted in each turn grew with the queue, and so the backlog fed itself.

## The rule

- **A coordinator takes contended shards in ascending order** (`internal/session/txnturns.go`). A key is contended for two seconds after the session has waited for it. Rivals then queue at the first shard on which they meet, and hold none of each other's keys.
  Any order of service at one shard is then free of deadlocks, so batches cost nothing. A transaction that meets no contended key goes as before.
- **The first of those shards decides,** unless consents name the decider. It is released a round sooner, and an abort reaches the coordinator without a poll.
  The price: if that is the payee's shard, and it stalls between its vote and its decision, the payer's debit stays held until it returns.
- **A holder has eight rounds to finish** before it gives way to an older waiter. It gives way at once only to a wide one, or one that is two graces older.
- **Only wide attempts keep their places** when they are aborted.
- **After a second, a transaction that is larger than a plain payment goes first to where it was last blocked.** So it holds no account while it is in a long queue for a shared key.
  One that has rivals in its own session now [goes first to their busiest key](bugs/bug-rivals-begin-at-different-shards.md) instead.
- A wide transaction's bonus is 3 s in place of 6, and a spent allowance no longer changes the order of wide rivals. A client's estimate of the latency leaves out waits for locks.

Rules 5 did not change, and the allowances are charged as before.

## What each part gains

The test's mix, 22 ms apart, about 1,060 transactions. One seed unless more are named, and the runs are chaotic, so small differences mean nothing. "Backlog" means that 150 were under way, at which the run was stopped.

|Variant|Median|p99|Refused|
|---|--:|--:|--:|
|Before (three seeds, 1,450 transactions)|1.0 to 4.0 s|5.7 to 9.8 s|0 to 558|
|In turn, and holders give way at once|backlog|||
|In turn, six rounds to finish, the payer decides|369 ms|9.5 s|37|
|The same, and the decider is polled before it has voted|342 ms|7.7 s|5|
|In turn, six rounds to finish, the first shard decides|268 ms|1.6 s|0|
|With twelve rounds to finish|344 ms|4.1 s|0|
|The same, but narrow attempts keep their places|338 ms|9.4 s|22|
|The same, but a lone contended shard is asked with all the others|365 ms|9.7 s|51|
|Wide transactions never go in turn|backlog|||
|Wide ones, too, mark keys as contended (two seeds)|362, 538 ms|9.3, 3.9 s|8, 0|
|**All of the rule (six seeds)**|284 to 414 ms|1.7 to 3.9 s|0|

Going in turn alone starved the transactions of `TestACrowdOfRivalsIsAllServed` that share one key: 18 or more were refused. Going first to where they were blocked, and letting a much older waiter in at once, brought that to none in six seeds.
Letting plain payments do the same brought the deadlocks back. Choosing the shard of the longest wait, in place of the last, kept a second queue alive, and one or two were refused.
With the bonus of 6 s and the old rank of a spent firm, wide rivals aborted each other for seconds in one seed of three.

That crowd now makes 830 to 1,090 transactions, where it made about 700. The settlement of 48 accounts takes as long as before: 14 to 28 ms, and 160 to 290 ms with round trips of 50 ms.
An account at its floor makes about 105 payments a second, where it made about 130.

From outside, on three cores that builds and tests shared, `mixed-races` held in three runs of three. Its worst medians over two seconds were 3.7, 1.6 and 2.8 s, and they fell again when the racers stopped.
That is slower than the 0.6 s of the one run at 198e74b0. Of the 41 to 64 that were refused in a run, most had compared a value that kept changing, and 7 to 18 were of etcd's STM.

## What is left

- Rival wide transactions can still hold each other's keys for seconds, and with them all payments on those keys. One of the test's seeds had a p99 of 7.7 s.
- Nothing refuses the excess early when a key is offered more than it can serve. With 26 ms between machines, the test's mix was past that point for most variants.
- Honest contention still spends allowances at times.
