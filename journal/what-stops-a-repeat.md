# What stops a repeat

> **Current.**

An independent, model-run test found five ways to pay twice, and four to hear "not paid" of a payment that was or would be made. Each feature had its own idea of what names a request.
There are now three rules. The first, and a detail of the third, need new rules of the state machine, version 6. The protocol and the disk format stay.

## What stops a repeat lies on every shard that the payment changes

A payment's record lay on one shard. A restore that lost it let the repeat pay again on shards that had lost nothing.

|Option|Result|
|---|---|
|The gateway derives an idempotency key from the record|It needs no new rules. But that key counts for one firm, takes the place of the caller's, and remembers a 409 for good|
|The client searches the payer's history|A version names the transaction's shards, and not its record|
|A shard with a mark makes the comparison fail|The repeat would take `else`, and find no record there. A batch would send it again for ever|
|A shard with a mark votes against at once|A record that has survived would no longer give `else`|
|**A shard with a mark refuses the branch that puts the record**|Chosen. It is one more fault, `Lost`, and the votes work as before|

A mark cannot tell a lost record from one that was deleted on purpose. So it counts only if the record's shard has ever been recovered. The client then reads the head of the record's history, and sends the transaction again with a *waiver*:
a comparison that always holds, and carries that revision. A flag would not do for a transaction with several records. Consents cover their transaction with or without waivers.
The repeat of a lost record hears "unknown", with the reason. "Paid" would be false where the restore has also lost the credit.

**Cost.** A mark is two items in the trie, for a day. With every record on every shard, a batch of 63 payments to 63 shards would leave 3,969 marks.
So a write is marked only with the records that are put directly before it, and a batch orders its actions so. That is at most two marks for a payment, and one if its record has the payer's tag.
Each key that a transaction with an idempotency key may write has an idempotency record too, which is two more items for each.

These runs had four servers and the load on four cores of a crowded machine, with 8 shards and 1,000 accounts, for 12 s each. The share that the host withheld was not noted. Marks expire only after a day, so that work is not in them.

|Servers' µs for a payment|Rules 5|Rules 6|
|---|---|---|
|Batches of 32, 4,000 payments a second|588, 586|888, 711|
|Single payments, 600 a second|4,140, 4,228|3,886, 4,066|

So marks cost a batch a fifth to a half more, and the p99 rose from 100 and 79 ms to 1,144 and 164 ms on those full cores. For single payments the cost is lost in the noise.

A profile of the state machine alone found two cheap savings, which change no result. It replayed 100 batches of 32 payments on 8 shards. Each shard worked out what the transaction does on every shard once for each key that it wrote,
which took a fifth of the time. And it looked for records though no shard had been recovered. Three runs took 259, 253 and 249 ms under rules 5, and 295, 289 and 292 ms under rules 6.
With both savings they took 227, 224 and 226 ms, and 257, 249 and 282 ms. The savings were not timed apart, and the servers' time and p99 were not measured again. That replay has no disk, so it cannot show what the marks cost there.

**Upgrade.** A union of ead48d02 with four firms took the new program one firm at a time under batches and payments, and one firm went back meanwhile. An early switch was refused, and the later one failed no call.
All 3,440 calls were then repeated, and every balance was exact.
A tester then noticed that ead48d02 cannot decode a vote with the fault `Lost`, so it ignores such a receipt, where the new program heeded it. A shard that has switched can send one to a shard that has not.
So under rules 5 the new program ignores it too (`TestUnderTheFifthRulesAVoteOnALostRecordIsNoReceipt`). That attempt then lapses, and is made again.

**Limits.** A union at rules 5 has none of this, and `status` says so. Payments from before the switch have no marks. To use a deleted record again within a day, on a shard that was once recovered, takes the right to read it.
The model of transactions has no recovery, so it was not changed. The tests of package `reference` and the simulated scenes cover this.

## A request has one identity

The key with which an idempotency key is stored is now worked out once, from the caller's request, and every try has it. See [the repeated issue](bugs/bug-repeated-issue-takes-both-branches.md).
A transaction with consents is never rewritten. See [the dropped consents](bugs/bug-restored-shard-drops-consents.md).

## "Not paid" is said only when it is known and final

A denial of a transaction with a record stands only once the record is seen to be absent. See [the denied repeat](bugs/bug-paid-batch-repeat-is-denied.md). After a recovery [even that is not enough](bugs/bug-lost-record-repeat-is-denied.md).
Behind a proxy, a batch says `short` or `denied` only once no other copy of the call can pay:

|Option|Result|
|---|---|
|nginx does not repeat a batch|A killed gateway would fail calls, and an installed configuration would stay unsafe|
|Each of a batch's transactions has an idempotency key|The first guess. But copies split a batch differently once some records exist or a shard stops, and a new shape has no idempotency record|
|The first copy to claim the call is the only one that pays|Its death would leave every payment unknown|
|**Two claims**|Chosen. A later copy may take over, unless the first has said "not paid". After a takeover nobody says that|

It costs a call behind nginx one more round trip to one shard for each payer, and another if any payment is short or denied. So it does a call with an idempotency key. Other calls pay nothing.
While one of a payer's payments is refused or in doubt, such a call says `unknown` for its short ones too.

Behind a proxy, [a 403 is final too](bugs/bug-late-copy-after-a-denial.md).
A gateway's own policy denies a repeat with no look at it if the caller may not read its record, and through etcd's API always.

## A named batch relies on nothing that can be undone

Testers broke the two claims four times: by [a lost record](bugs/bug-named-batch-calls-a-paid-payment-short.md), [a grant](bugs/bug-named-batch-pays-after-a-grant.md), [the switch of rules](bugs/bug-named-batch-pays-after-the-switch.md) and [a deleted record](bugs/bug-named-batch-pays-twice.md).
Each time a copy had relied on the present state of something that another may change: a record or a right. So both now go by their history, which only grows.

**A payment is made only if its record has been absent since the call began.** The first claim gives every copy the same revision for that.

|Option|Result|
|---|---|
|The first copy always closes the call|It does nothing if that copy dies, and costs every call a claim|
|A later copy reads the record's history before it pays|Not enough. The first copy may be the late one, and a put and a delete fit between the look and the payment. It is kept for rules 5|
|All transactions of a call have its idempotency key|Under rules 6 that is stored with the payer's account too, so the call's second transaction would be turned down|
|Each has an idempotency key from its own text|It stops only a copy that splits the batch the same way. Rules 5 had it until [the copies took turns](bugs/bug-raced-copies-of-a-batch-pay-twice.md)|
|**A comparison that sees a delete**|Chosen, for rules 6. It takes the place of "absent", so a transaction is no longer, and leaves nothing more in the state. It passes both tests|

A script tried this on real processes, for 25 s under each version of the rules and through the switch. It sent three copies of each batch of three payments within a second, while a worker kept deleting the records and funding the payer.
Before the mend, 2,100 of 3,528 results were of a payment that was made twice, or were false. After it none of 4,185 was, though 2,273 were `unknown`, as the worker left few records to find. It did not meet the race that rules 5 still had. The cost was not timed, as the machine was crowded.

That comparison tells when a key was deleted, so it needs the right to read. For a firm that may only write, only the first copy pays. At first it asked for a key that was never written, which [barred a record's name for good](bugs/bug-named-batch-never-pays-a-reused-record.md). One that may only create cannot put a deleted key anyway.
A record can also be replaced, so [a conflict with a newer value](bugs/bug-named-batch-calls-its-own-payment-a-conflict.md) needs the call closed.

**The claims lie where no grant moves them.**

|Option|Result|
|---|---|
|At the first record|Rules 5 may deny that. Another batch under the same key goes unnoticed|
|At the payer's account|A comparison waits for every add there|
|Among the firm's leases|Those are on one shard, on which every batch would then depend. Access rules bind them too|
|**At `ledgerwatch:batches/` with the payer's tag**|Chosen. It is on the payer's shard, nothing locks it, and no rule for records covers it|
|Where a rule for all keys denies that under rules 5: say `unknown` for what is short|Such a union would never hear `short` behind nginx|
|**There: at the record that the firm could use first,** by the charter's versions|Chosen. Grants and the switch only add later places|

A key beside the payer's account [now comes before the records](bugs/bug-named-batch-pays-after-a-grant.md). The last row forgot that rights can be taken away, so [copies then followed the amendments](bugs/bug-switch-moves-a-batchs-claims.md).
That paid twice in its turn. So [the key beside the account is now the only place](bugs/bug-part-of-a-batch-pays-a-new-account-twice.md), and the two chosen rows are undone.
