# Gets take no locks

> **Current.**

## The problem

A key that payments always held was read under a lock ([K6](bug-k6-get-amid-adds.md)), since revisions were not in order of time. While that lock waited, each new payment there was aborted.
With no fault, four firms 40 ms apart made 100 payments a second among six accounts, and 20 gets of them. Up to a tenth of the payments failed.

## Options

|Option|Result|
|---|---|
|A shared lock, and a rest of up to 250 ms|294 and 271 of 3,000 payments failed, and 171 and 153 of 600 gets. The payments' p99 was over 9 s|
|A rest of 3 s|20 payments and 29 gets failed|
|Two members' claims at a fresh revision, as for a range|Not built. A get would need a new kind of receipt|
|**Repeat the ordered get until its key is settled through a fresh revision**|None failed, in one run. The p99 was 0.29 s for payments, and 0.53 s for gets|

## The rule

A get that meets a transaction shows the key at the revision through which its versions are complete. The client asks the councillors for a latest, and takes the first answer whose revision has reached that.
Since [one shard decides](the-deciding-shard.md), whatever was answered before the get began lies at or below that latest. The answer then waits until its revision has passed, as every answer does.
So the get is a fresh snapshot, with an ordinary receipt, and no result of the reference changes. The model has the rule as `getSettled`.

## What is left

A transaction that only reads still takes locks (H3342). As a snapshot it would need a receipt made of claims.
In the model, payments beside looping wide readers rose from 282 a second to 1,376 once waiters queued by age and could have a holder ended. That is not built either.
