# Batches of payments

> **Current.**

## The problem

A payment takes six steps through three members each, and so cost about ten puts at 63a61d31. Signatures and syncs are shared among payments already, but hashes and bytes are not.
A trial there put 32 payments of one payer into one transaction, and measured 510 to 820 µs a payment against 2,000.

## What was built

A batch needs no new rule. It is one transaction, with a comparison and a put for each record, and a net add for each account.

- **Only one payer in each.** Then every other account is only credited, and the net debit passes the floor just when all the payments would in turn.
- **A batch that cannot happen whole is halved,** and the halves go in order, so earlier payments get the funds first. One bad payment among 32 costs about ten transactions more. If all are short it costs 63.
  Using the vote's faulty key would spare some of those, but a denial names no key, so there would have been two mechanisms.
- **If a record exists, the records are read by plain gets.** An `else` branch with 32 gets would have doubled every body, for the rare repeat. A get also has a receipt that shows no other key.
- **The record states the payment,** so a repeat can be told from another payment under the same name.

## The receipt

A transaction's receipt shows its whole body. But its id is a Merkle root with a leaf for each action, so a *partial receipt* has just two leaves, the client's signature and one shard's word that it committed.

We first meant to show only the record. A rogue gateway could then have put a record with no add, and shown a genuine receipt for a payment that moved nothing. So the payee's add is shown too.
That is a sum, if the batch paid one payee twice. A payee that doubts its payer should check that the records of one transaction come to no more than that sum.

## Figures

`bench --servers 24 --shards 2000 --rtt 2ms --payments 8 --value-size 200 --duration 12s --timeout 5s` ran in turns on 32 cores, at cd5cb24c. The host withheld from 0.5 to 2.7% over each whole turn. No balance was wrong.

| Load | Made a second | Failed | Servers' µs each | Median, ms | p99, ms |
|---|---|---|---|---|---|
| Single, 6,000 a second | 4,720, 5,959, 5,957 | 637, 0, 0 | 3,586, 2,862, 2,941 | 427, 104, 84 | 4,362, 314, 226 |
| `--batch 32`, 30,000 a second | 9,006, 26,194, 21,448 | 208,329, 0, 8,288 | 1,698, 719, 828 | 5,001, 486, 1,203 | 5,022, 1,870, 5,001 |

So a batched payment costs about a quarter, but **30,000 a second within 100 ms is missed,** and once the union collapsed. That was not traced. Each of a batch's nine shards still gets its whole body.
