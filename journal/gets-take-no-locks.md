# Gets take no locks

> **Current.**

## The problem

A key that payments always held was read under a lock ([K6](bugs/bug-k6-get-amid-adds.md)), since revisions were not in order of time. While that lock waited, each new payment there was aborted.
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

## Transactions that only read

They took locks too, and at round trips of 280 ms, twelve in a loop had a quarter to a third of the payments refused, even with [one way to wait](one-way-to-wait.md). Each is now a snapshot, and none is refused.

No shard can show a busy key at another's revision, as its state has only the newest version. So the keys are read by claims, one round for each: a claim about several keys would wait for every transaction on its shard.
The receipt is a new kind of evidence, of about 4 kB for each key. It shows the keys at the revision, and not the transaction, which nobody has signed.
Like a listing, it rests on two members' claims about a ledger that all three have signed.
The cost is latency where nothing is contended: a round trip to the councillors, and an entry that moves the shard's clock, come before the claims.
One that compares a key which its client may not read, or has an idempotency key because it may write, still goes through the ledger.
