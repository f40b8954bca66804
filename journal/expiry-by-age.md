# Things expire by a shard's age

> **Current.**

## The problem

Idempotency records, decided transactions, idle sessions and old versions expired by the shard's clock. That follows the union's time, which leaps when most councillors' wall clocks do.

- Under rules 1 to 3 a leap of a day ended every idempotency record, so a repeat paid twice (L3000).
- Rules 4 discounted a step of over a minute, in three separate ways. But a leader chooses its entries' times, and can deal a leap out by the minute: 1,560 empty entries pass 26 hours.
- A shard said "forgotten" of any transaction whose deadline was ten seconds behind its clock. So a payment that a leap overtook was "unknown" (H2016).

## Options

Only the last was built. The others were rejected by argument.

|Option|Why not|
|---|---|
|Keep discounting large steps|A rogue leader takes small ones|
|The leader puts elapsed time in its entries, and followers wait until their own timers bear it out|An epoch's base can hold entries that no follower has vouched for. So closers would have to wait too, and one that has restarted knows nothing|
|Two members sign a statement of their own|A new statement and frame, and the reference must learn who the members are. A receipt proves that already|
|Keep each member's last timer in the state, and add the middle difference at each receipt|A leader can have one follower seal an hour before the other. That hour then counts in two steps|
|Date each item by age|Four formats change, and old items need a second scale|
|**A timer in each seal, and a step of two receipts**|Chosen|

## The rules

`reference/age.go` has them. Each stamped seal also shows its process's timer. A step brings two of the shard's own receipts, from one epoch and showing the present age, and adds the middle one of the three differences.
The first plan took the lesser of two. With the middle of three, a rogue follower cannot halt the age either.

Each step leaves a *milestone*: the age, and the clock. Items keep their dates by the clock, and one has had its term once it is dated below a milestone of that long ago. So items of earlier rules need no conversion, and get a whole term after the switch.
Milestones are thinned to an eighth of their distance.

A shard notes the highest deadline that it has really forgotten, and says "forgotten" only up to there. Of a later one it says "late", and the client tries again. Barring by birth would have done too, but deadlines remain, and the queue already has them.

Only a leader takes steps, and only while something awaits expiry. Followers replace one that takes none for three paces and 30 s.

## Costs

These are by arithmetic.

- A seal is up to 6 bytes longer.
- A step is two entries, one with two receipts. With the usual terms a shard takes one each 225 s for an hour after its last write, and then each 10 minutes for 30 days. While it keeps decided transactions, it takes one each 2.5 s plus a quarter of a second for each shard of the union, or each 2.5 s from 1,024 of them.
- Things outlast their term by up to an eighth, and two steps. Time in which a shard has no epoch does not count, and each new epoch loses a part of a step.

## The steps of an idle shard

`blackbox -only calm` measured 336 bytes a second in idle ledgers, against a limit of 160. Five shards kept a few dozen transactions each, and so took a step each 3.75 s until those had had their ten seconds.
Yet two steps do: one that dates the last transaction, and one a whole term later. So once the newest milestone lies above the last deadline, the leader waits ten seconds.
That is only the leader's policy. The rules accept the same steps as before, and a shard that is in use keeps its pace.

To step only once a minute while few are kept would have been simpler. But they would then stay for minutes, where the simulator's oracle and `TestShardsGatherTheirReportsAFewAtATime` want them gone sooner.

## What is left

- A rogue home leader is back within seconds of being replaced. That is enough for its successor to forget transactions, but not for a step of 225 s, so it can keep old versions from expiring. A rogue client that races the leader's steps can halve the age's rate. Both only delay expiry.
- An entry ends only so many records, and a store sees the horizon only at a checkpoint. Ticks do both for now. Without them, a leader must follow a step with empty entries.
- The quota's periods still go by the clock, so a leap frees a firm's quota of replaced versions early.
- Records that a leap had already ended under rules 1 to 3 cannot come back. Members that noted them still refuse their repeats, for a day of age (`internal/member/lapses.go`).
