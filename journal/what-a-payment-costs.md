# What a single payment costs

> **Current.** The aim was half of 63a61d31's cost, and 13,000 a second among a million accounts with a p99 under 100 ms. Neither is met.

## The problem

A payment on three shards takes six steps and five carried receipts, each through three members: about 36 kB sent, and ten times a put's processor time.
The profile is flat. On four servers, system calls took 17%, the reference 17%, decoding 16% (6% for receipts, 3% for bodies), signatures 9%, and reading the payer's amount 4%.

## The count at 63a61d31

The counts are of the real code in simulated time, with 24 servers, 2,000 shards and 13,000 payments a second. The starred rows are of four real servers on three shared cores, and noisy.
"Many" is 8,000 to 32,000 accounts, or a million for the µs.

|In all servers|A put|8 accounts|Many|Many, 240 servers|The client, 8 accounts|
|---|--:|--:|--:|--:|--:|
|Signatures made|0.15|0.45|0.45|4.4|0.15|
|Signatures verified|1.7|13|14|73|3.4|
|Hashes|117|1,605|1,678|1,603|139|
|kB sent|3|36|41|40|15|
|kB logged|4|62|56|53||
|Entries|1|2.2|5.5|5.5||
|Syncs|0.15|0.45|0.45|4.4||
|Trie rows\*|2|11|19|||
|µs\*|220|2,000|2,400 to 3,200||400|

Batching shares signatures, syncs and a busy account's entries, but shrinks neither hashes nor bytes. By arithmetic, 25,000 payments a second on 32 cores that are 80% full allow 1 ms for each, with the client.
A step costs about as much as a put, so only three would fit. That led to [one deciding shard](the-deciding-shard.md) and to [batches](batches-of-payments.md).

Throwaway patches bounded four other savings:

|Trial|Saving|
|---|---|
|Check each receipt once in each server|3%, since signatures are remembered already|
|Check and log no receipts at all, which is unsafe|14 to 29%|
|Drop all proofs and repeated decoding, in a batch of payments|18 to 41%|
|Keep no records of transactions|None that short runs could measure|

## On 32 cores

24 servers, 2,000 shards, a million accounts, `--rtt 2ms`, 12 s, in turns with 63a61d31. No balance was wrong. Every run filled the machine.
The new program had all three changes below, so **these rows include one that is not kept.**

|Program|Offered a second|Made|Failed|Median, ms|p99, ms|Servers' µs for each|
|---|--:|--:|--:|--:|--:|--:|
|63a61d31|9,000|8,650, 7,870, 8,850|0, 7,133, 0|865, 1,180, 264|1,764, 5,001, 589|2,549, 2,781, 2,399|
|Rules 5|9,000|7,760|8|520|2,195|2,612|
|Rules 5|13,000|3,850|99,837|5,001|5,001|5,692|
|Rules 5, tagged|9,000|8,880|0|110|256|2,302|
|Rules 5, tagged|13,000|12,730, 12,120|0|387, 410|1,157, 1,075|1,710, 1,757|

The third row is a collapse: in that overload the union made half of what it can. Its cause was not traced. Attempts that miss their deadlines are the likely one.

## The changes

|Change|Gain by itself|Kept|
|---|---|---|
|The record has the payer's tag: four steps and three receipts|At the most that the machine carries, about 30% less time, and 25% fewer bytes|Yes, as advice, and as `bench --tagged`. It changes the caller's keys|
|Records of transactions lie in the trie in order of time, and a body's signature is checked once|Not measured|Yes|
|Outcomes and reports wait up to 100 ms for the next entry|None that we could show|No: [the patch](what-a-payment-costs.patch)|

**Records in order.** A shard keeps up to sixteen decided transactions for each shard of the union before it asks for reports, which at 13,000 a second takes nearly half an hour.
Under hashed keys, each new one was looked for and stored at a random place among those, so the cost had to rise for that long. Now the shard works only at the two ends.
No run was long enough to show either. By arithmetic, reports then add about 7% to the entries, and the payments' own records still deepen the trie.

**Outcomes that wait.** In a simulated trial this saved a third of the entries. On four servers and three shared cores, overloaded, it took 1,767 µs against 1,765 without. Noisier runs went either way.
Below overload the servers use whatever processor time there is, so such runs show nothing. With the patch, one seed of `TestAnAnswerDespiteAPendingTransactionIsProven` fails, which we did not explain.

## Not built

**Slices.** Each shard could get only its own part of the body, and an outcome could name only the id. A payment's slice with its paths is about as long as its body, and decoding bodies is 3% of the time.
A shard that finishes by the id alone must keep its slice under the state root. And a member that holds only a slice cannot ask the decider, or hold an inquest, as it does today.
It would gain more for batches and wide transactions, and hide keys from other shards' servers.

**Each certificate and set of vouches once in an entry.** Among many accounts an entry seldom has two steps. Dropping all proofs, which is the ceiling, saved 14 to 29% in an earlier trial.

**Voting and deciding in one step** would leave five steps of six. But the decider would have no stamp of its own, and its leader could then misorder payments.
