# A payment's rounds, and how fast the gate opens

> **Partly superseded** by [the-deciding-shard.md](the-deciding-shard.md): a payment now takes two rounds. The gate stands.

**The problem.** Among eight accounts, 5,000 payments a second should have a p99 under 100 ms. **That is still missed,** and a payment costs the servers no less than [before](faster-payments.md).

## Where the time goes

A payment needs three rounds. The record goes first, so that its stall freezes no account, and the caller waits for the outcome, so that its next add gets a higher revision.
Each round waits for three batches of servers and one of the client, and takes about 30 ms on this machine. The target needs about 20.

These are shares of the servers' processor time, from two profiles of 5 s: four servers on three crowded cores, with eight accounts, at 500 and 700 a second. Some overlap, and one figure means one profile.

| | Share |
|---|--:|
| Writing and syncing the log | 12% |
| The reference | 11 to 19% |
| Reading and writing sockets | 6 to 8% |
| Decoding and hashing receipts | 6 to 7% |
| Of that, checking certificates again | 1.2% |
| Verifying signatures | 6% |
| Decoding bodies | 3 to 4% |
| Allocation | 8% |
| Forgetting | 2% |
| Applying the adds that have waited | 2% |

We had guessed that certificates, or the lists of undecided adds, were large. Neither is, so no cache was built.

## Options

**A fourth round only while answers take over 50 ms. Kept.** A session took 128 calls under way for a busy union. But 700 payments a second make that many, however much room there is.
With scripted steps of 40 ms, and 800 payments a second, each now takes three rounds (`TestManyPaymentsTakeAFourthRoundOnlyIfAnswersAreSlow`). That costs up to a tenth more bytes.

**Opening the gate faster. Taken back.** The commit "Open the gate for transactions faster while they end quickly" gave up to four places for each quick payment. With scripted steps of 40 ms and a sudden 1,250 a second,
the slowest payment took 220 ms and not 360. But [in an overload](bugs/bug-h1600-h1602-the-gate-for-payments.md) three runs of eight collapsed, against two of seven without it. That proves little, and the gain was not worth the doubt.

Both against neither, alternately, on 32 cores. They were not timed apart, and the last commit was not timed.

    ledgerwatch-lab bench --servers 24 --shards 2000 --rtt 2ms --value-size 200 --timeout 5s --payments 8 --rate 5000 --duration 10s

| Accounts, offered a second | | Made a second | Median, ms | p99, ms | Servers' ms for each |
|---|---|--:|--:|--:|--:|
| 8, 5,000 | neither | 4,949, 4,959, 4,959 | 130, 115, 88 | 487, 280, 157 | 3.8, 3.5, 3.5 |
| | both | 4,967, 4,960, 4,945 | 89, 101, 95 | 176, 192, 183 | 3.5, 3.6, 3.6 |
| 100,000, 10,500, for 8 s | neither | 9,972, 9,837, 10,222 | 365, 540, 329 | 744, 924, 674 | 2.1, 2.1, 2.0 |
| | both | 9,225, 10,190, 10,230 | 819, 386, 319 | 1,485, 688, 517 | 2.1, 2.0, 2.0 |

No payment failed. **No gain is beyond the noise.** The host was busy during the first run of both.
