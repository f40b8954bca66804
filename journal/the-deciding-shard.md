# One shard decides each transaction

> **Current.**

## The problem

Under rules 1 to 4 each participant worked out the outcome from the others' votes, and committed at the highest proposal. That had two faults.

- **A wrong order (W3400).** A leader that held its clock back could place a payment below a credit which was answered before a get missed the payment.
- **Nobody could give up.** A shard that had prepared could not abort, since the others might have committed. So adds were prepared last, and a payment took three or four synced rounds.

One round cannot order adds without clocks or waiting. Let shard A log payment P and then credit C, while B serves a get and then logs P.
Perhaps P was answered before C began, and perhaps C was answered before the get. The ledgers are the same, and the required orders are opposite.

## Options

|Option|Result|
|---|---|
|As before|A median of 56 ms and a p99 of 64, in simulated time. With wrong clocks the model broke real-time order in 2 runs of 1,000|
|Answer at the last vote|19 ms, but the order broke in 125 runs of 1,000|
|Prepare everywhere at once, with no decider|A stalled record's shard froze the accounts|
|Every shard commits above the votes' stamps|One vote can have two receipts with different stamps, so shards would disagree|
|**One named shard decides, above the stamps**|37 ms, and a p99 of 43. Real servers saved a tenth of their work|

These times are of a trial that sent the new messages under the old rules. They were not measured again on the finished code.

## The rules

The signed body names a key, and that key's shard decides. A key is named, and not a shard, so that shards can later be split. `reference/decider.go` has the rest.

- The decider needs a receipt of its own vote too, as its own leader may be the rogue. A transaction on one shard skips that, unless it shares a key with an unfinished add.
- It aborts only if a participant will not vote in favour, or its own clock has passed the deadline. Anyone may send a step, so a mere request is no ground.
- A shard prepares only once its clock has reached the body's birth. The birth does not raise the clock, so a rogue gateway gains nothing by a late one.
- A body with no decider is never prepared under rules 5. One that was prepared before ends by its votes. The shard of the lowest key still has the idempotency record, so old keys still stop repeats. [The others now have it too](what-a-restore-leaves-of-a-transaction.md).

## The gateway

- It answers at the decider's receipt, and tells the others afterwards. It used to wait until every shard's clock had reached the revision, so that the caller's next add got a higher one. The next birth now does that, since no answer leaves before its revision has passed.
- A client that is closed first waits up to a second for those steps. Otherwise each command would leave keys locked until the deadline.
- It asks the decider once the deadline has passed. With all shards prepared at once, a stalled record would otherwise hold the payer until the servers stepped in, and leave the caller in doubt.
- The deadline now bounds the decision too. With the old life of eight usual latencies, 256 attempts were aborted beside 1,139 payments in the test of an overloaded account, and five ended in doubt.
  A life is now at least twice what the last transaction took, and a retry that has lost its time in a queue is refused. That made 1,373 payments, and none in doubt.

## What it costs contended writers

A lock now lasts a round trip longer. Twenty callers put pairs of twelve keys beside one wide reader, in 16 simulated seeds (`TestAWideReaderHasNoBusyWriterRefused`).

|Variant|Pairs written|Attempts that waited out a deadline|Seeds with a refusal|
|---|--:|--:|--:|
|Rules 4|3,900|53|0|
|The decider, and nothing else changed|2,790|133|1|
|A retry that goes in turn, with no add, is decided by its first shard|2,919|104|0|
|Instead, its last shard votes and decides in one step, with no stamp of its own. Not modelled, and not kept|3,403|143|2|
|**The first shard decides, and a transaction grows stubborn after giving way nine times, not six**|3,336|4|0|

The first guess was that the longer locks alone caused the refusals, but the fourth row is faster and fails more. Waiters gave way more often to the same honest senior, took it for a rogue, and deadlocked with it.

## What failed

**An inquest brought its own shard only the outcome.** A shard follows another participant only once it has heard that the decider may have lost its ledger, so its keys stayed locked for ever.
It now brings that word too (`TestARecoveryTearsNoPaymentBetweenOtherShards`).

**"Only the decider needs reports before it forgets."** That holds while no ledger is lost, and the model, which had no restores beside a decider, passed it.
But let the decider commit, tell one shard, and be restored from a backup in which it has only prepared. If the shard that heard has forgotten by then, the rest abort, and the payment is torn. Rules 4 prevent that.
So all participants still keep a commit until all have reported, and a decider that prepared in an earlier era decides nothing alone (`TestADeciderThatLostItsCommitLearnsItFromAnother`).

**A leader whose time was 1.8 s behind had all its shard's transactions refused (H3740).** It reached each birth only after the deadline, and followers bore that much, as an idle shard's clock lags too.
They now also judge how old each entry's time is when it comes, and bear a second (`TestALeaderThatHoldsItsClockBackKeepsNoPaymentOut`).

**Doubt did not spread.** At first the others took a restored decider's doubt for a plain vote, and stayed locked. `TestNoRecoveriesMakeTwoLedgersDisagree` shows that.

## What is left

- Deadlines remain, and still bound a transaction's revision. Records expire by [the shard's age](expiry-by-age.md).
- Contended writers of several shards are about 15% slower than under rules 4, as the table shows.
- A stalled decider keeps its transactions' other keys locked, and a rogue can name one on purpose.
