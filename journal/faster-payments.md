# Making payments faster

> **Current.**

**The problem.** Among eight accounts, 5,000 payments a second should have a p99 under 100 ms, and [had 164 to 218](coordinator.md). **That is still missed.** What improved is how payments bear a stall, an overload and a long run.

## The roofline

| For one payment | The least, by arithmetic | Measured |
|---|--:|--:|
| Time: 3 rounds, each of two round trips of 2 ms and a sync | 14 ms | 90 to 119 ms |
| Steps: 5 or 6, on three members each, at about 15 µs | 250 µs | |
| Entries: the record's two are nearly always alone in theirs | 150 µs | |
| Receipts: 4 or 6, on three members each, at about 10 µs of decoding and hashing | 150 µs | |
| Their seals: 36 to 54, of which perhaps half are new to the server, at 19 µs | 430 µs | |
| The servers' processors in all | 1 ms | 3.4 ms, and 2.2 at 10,000 a second |
| Bytes sent: receipts of 2 KB are four fifths | | 31 kB in four rounds, 44 in three |
| Bytes written: about the same. Each sync is padded to whole blocks, and a new file is first written with zeros | 35 kB | 80 to 95 kB |

So two thirds of the cost belong to batches, and not to payments. A server has only 200 payments a second, and a batch of a few steps still takes a seal, a sync, and a dozen reads and writes.
Servers shorten their batches until the machine is 70% full, whatever the load. A round waits for four of them, and so takes 25 to 30 ms. A profile on three cores is flat: system calls 21%, the reference 19%, decoding 16%, signatures 9%.

## What each change gains

| Change | By itself |
|---|---|
| A payment no longer queues behind steps that are about to leave. A busy client begins payments between hearing answers and sending, so it nearly always found one | A wait for the next tick of 20 ms. A test shows it; it was not timed alone |
| Three rounds, unless the session has over 128 calls under way or the account has no room | A quarter of a lone payment's time, by count. At 5,000 a second, see below |
| Only its wait for room counts towards shedding a payment. One that had waited out a change of epoch was shed at its account, which then shed eagerly for five seconds | Not timed alone. We take it for the gain in the stall below |
| A large frame's signatures are checked together outside sweeps too | Not timed alone. In an overload most frames come that way |
| [Reports are asked for a few at a time](bugs/bug-h1340-all-reports-at-once.md), and [an excess waits at a gate](bugs/bug-h1341-overload-among-many-accounts.md) | See those entries |
| The lab's `--rtt` uses a few pumps, and no goroutines for each connection. **This is the yardstick, and not the product** | Its process took 935 µs for a payment, and now takes 750 to 800. With no `--rtt` it took 500 |

All of them against none, alternately, by [the manual's commands](../docs/performance.md#payments). The host was busy, and each run's figures follow how long our processors waited for it.

| | Median, ms | p99, ms | Seconds waited for the host | In a stall: other payments made | Their p99, ms |
|---|--:|--:|--:|--:|--:|
| None | 186, 105, 109 | 1,029, 167, 197 | 54, 18, 60 | 93.1%, 98.0%, 98.6% | failed |
| All | 119, 116, 90 | 241, 256, 139 | 50, 55, 10 | 99.9%, 99.1%, 99.8% | 748, 1,159, 805 |

**The steady figures show no gain beyond the noise.** Nor do they among a million accounts, later and on a quiet host. So it is not these changes that brought those near 10,000 a second:
the earlier runs were of 5 s, and the common path has changed since. The last column is for single keys, from 3 s of `--shifting --keys 20000 --rate 100000`.

| | Made a second | Refused | Median, ms | Servers' µs for a payment | For a single call |
|---|--:|--:|--:|--:|--:|
| None | 9,614, 9,872, 9,899 | 4,302, 0, 48 | 657, 260, 283 | 2,321, 2,155, 2,161 | 157, 156, 159 |
| All | 9,874, 9,902, 9,547 | 0, 0, 0 | 254, 232, 324 | 2,125, 2,130, 2,163 | 156, 154, 155 |

## Do disks level off?

They could not in 200 s, since a server keeps its own seals for ten minutes at least. This is one run, which we stopped at 990 s for lack of room, so its books were not checked:

    ledgerwatch-lab bench --servers 4 --firms 4 --shards 100 --value-size 200 --timeout 5s --payments 10000 --rate 400 --duration 1020s --retention 10s --history 1m

| Second | 60 | 300 | 600 | 780 | 990 |
|---|--:|--:|--:|--:|--:|
| MiB in all | 1,172 | 2,538 | 4,303 | 4,388 | 4,959 |

After ten minutes the growth falls from 15 kB for each payment offered to 4.4 kB. It cannot stop, as each leaves a record for ever on three servers. By arithmetic that is about as much; we did not look at the rows.

## What failed

Each has six medians in ms, from runs of 4 s at 5,000 a second. The first two of the first row met a very busy host.

| | Four rounds | Three rounds |
|---|--:|--:|
| As it was | 907, 362, 96, 91, 106, 123 | 98, 112, 89, 84, 113, 89 |
| Sixteen processors for the clients and the delay, and not eight | 172, 150, 102, 98, 158, 127 | 116, 105, 104, 102, 110, 104 |
| And at most 2.5 ms between batches | 114, 102, 127, 113, 138, 133 | 163, 134, 112, 94, 126, 118 |
| No `--rtt` | 67, 64, 72, 64, 97, 78 | 77, 90, 58, 55, 86, 77 |

Offered 10,000 a second with no `--rtt`, four rounds made 6,300 to 9,400, and three 6,100 to 8,500. Hence four for a busy session.

- We guessed that the lab's delay was much longer than it should be. It was late by 0.2 ms. But it took 470 µs of the machine for each payment.
- We guessed that receipts were most of the cost. Half as many again added next to nothing at 5,000 a second, and up to 300 µs at 10,000.
- To profile 24 servers on three cores, we slowed everything tenfold. The union only collapsed.
- Not built, as the profile gives each under 3%: remembering checked certificates, or a body between its steps; keeping waiting adds out of the trie, which needs new rules.
- Preparing an account beside the record would save a round. But a stalled record would then freeze the account.
