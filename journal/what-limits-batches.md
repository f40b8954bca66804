# What limits batches of payments

> **Current.** It follows [a-payments-cost-again.md](a-payments-cost-again.md). The cause is known, and the limit stays.

## The problem

Of 30,000 payments a second among eight accounts, in batches of 32, [3 to 46% failed](speed-with-dated-gets.md#one-shard-watchers-and-payments) while a quarter of the machine was idle. ead48d02 had kept up once.

    ledgerwatch-lab bench --servers 24 --shards 2000 --rtt 2ms --value-size 200 --timeout 5s --payments 8 --batch 32 --rate 30000 --duration 10s

Each row has three runs on a virtual machine of 32 cores. The first two ran in turns, and so did the others. No balance was wrong.

| | Made a second | Failed | Bytes written for each | Withheld by the host |
|---|---|---|--:|---|
| ead48d02, which has rules 5 | 14,392; 21,560; 26,512 | 36%; 7%; 0 | 26,000 to 30,000 | 5%; 1%; 0 |
| 51454f58 | 20,403; 15,429; 22,874 | 21%; 41%; 11% | 34,000 | 1%; 2%; 0 |
| 51454f58 with `--rules 5` | 21,894; 27,105; 23,488 | 17%; 0; 10% | 25,000 | 0; 1%; 15% |
| With its files in memory | 19,675; 19,063; 20,832 | 29%; 32%; 17% | 0 | 0; 11%; 0 |
| With `--procs 6` | 17,056; 15,429; 20,560 | 39%; 46%; 19% | 32,000 | 0; 12%; 4% |
| At 15,000 a second | 14,845; 14,745; 14,908 | 0 | 30,000 | 0; 16%; 0 |

So under rules 5 the programs are no slower than ead48d02's. **Rules 6 take about a fifth of the capacity.** We guessed that the disk or a server's own goroutine was full, and neither is.

## The cause

Nearly every batch names all eight accounts, so each of their shards takes two steps for every batch in the union. A leader waits while [two checkpoints lack their receipts](a-gateways-signatures.md).
[Counters](what-limits-batches.patch) at the leaders gave these figures, for the busy leader that waited longest. Each column has three runs, of six seconds in the middle.

| | 30,000 a second | 20,000 a second |
|---|---|---|
| Failed | 23%; 43%; 29% | 3%; 0; 0 |
| Its time spent waiting for that receipt, with calls in its queue | **100%; 68%; 100%** | 89%; 3%; 8% |
| From a checkpoint to its receipt, ms | 74; 80; 73 | 87; 26; 33 |
| Waits for its window, or for anything else | 0 | 0 |
| The busiest server's own goroutine was at work | 80%; 74%; 76% | 70%; 69%; 69% |

The 68% is the mean of three busy shards that one server led. A segment ended after about 30 batches. Two such in 74 ms are 26,000 payments a second at best.
A longer trip lowers that in proportion, and one slow shard holds up every batch. That is also why a crowded host costs so much.
A leader that always waited also ran 11 to 29% more steps than the others. Probably clients ask it again, which was not traced.

To check the cause, a later build ran in turns with one whose `evidence.Reach` was 8, which the rules do not allow. The host withheld 2 to 5%.

| | Made a second | Failed |
|---|---|---|
| As it is | 15,202; 19,923; 17,714 | 45%; 24%; 28% |
| A reach of 8 | 21,276; 23,745; 21,024 | 15%; 3%; 23% |

So that limit costs a fifth, and **without it 30,000 would still be missed.** The next limit is probably the busiest server's own goroutine.
An earlier try of this comparison had a quarter to over half of its time withheld. Its runs made 700 to 12,600 a second, and one ended with no report.

A segment ends once its proof would take 2.5 MiB. These are the kB that a step adds to that, on four servers after 20 s, from one run each:

| | Rules 5 | Rules 6 |
|---|--:|--:|
| The entry, with the batch's whole body and its receipts | 13.5 | 13.7 |
| [Marks](what-stops-a-repeat.md), and their queue | 0 | 13.4 |
| All other items | 12.8 | 14.7 |

Each payment leaves a mark on its payer's shard and one on its payee's, so that a restore cannot have it paid twice. So a segment holds about a third fewer batches.

## Why it stays

The size of a segment, the marks and the two checkpoints all belong to the rules, and define guilt. Only a shorter trip could help. In a profile no part of running or decoding a step is above a tenth of a server's time.
Later rules could keep one mark for all of a batch's records, or count once the nodes that neighbours in the queue share. Neither was tried.
