# What the fifth rules cost, and what holds up the deciding goroutine

> **Current.**

## The problem

The fifth rules brought polls for the time, stamps in seals, age, and [invariants for the indexes](no-state-frames-a-server.md). Nobody had measured them together, against [the budget](the-budget-of-a-call.md).

All runs here share five cores of a busy 32-core AMD EPYC with their clients and councillors. The servers' batch interval is fixed at 6 ms, by an edit of `chooseInterval`.

    peak: ledgerwatch-lab bench --shifting --keys 20000 --servers 4 --firms 4 --shards 333 --rate 25000 --duration 12s
    thin: ledgerwatch-lab bench --shifting --keys 20000 --servers 6 --firms 6 --shards 50 --rate 4750 --duration 10s

A server so has the seats that it has at the peak, and four fifths of the calls; or the seats and calls that it has among 240.

## What the rules added

| µs a call, three runs in turns | 63a61d31 | 535e46be6 |
|---|---|---|
| Peak: servers with the council | 81.3, 77.6, 79.1 | 86.2, 84.9, 82.9 |
| The council alone | 1.2, 1.2, 1.2 | 4.0, 4.0, 3.9 |
| Clients | 41.3, 41.5, 42.7 | 43.0, 43.2, 43.1 |
| Thin: servers with the council | 201, 246, 244 | 257, 278, 260 |
| The council alone | 8.6, 11.6, 12.2 | 35.4, 37.7, 35.2 |

At the peak the median write rose by 1 ms, to 23.7, and a call writes 8% more bytes. The causes are from one profile of each, with the adaptive interval, and are good to about 0.3 µs.

| Cause | µs a call at the peak |
|---|--:|
| Councillors answer polls. That is 2% of a core for each, whatever the load: by arithmetic 110 µs a frame | +2.8 |
| Each reading of the timer is a system call, since it is `CLOCK_MONOTONIC_RAW` | +1.3 |
| Age: each entry parses an item that is still absent, and formats an error for that | +0.9 |
| Edits: noting them, and checking that the changes explain them | +1.1 |
| Stamps in seals, and the server's latest | under 0.5 |
| The invariants ended the look for a rival of each stored version | −4.6 |

Those add up to about 2 of the 5 µs. We did not find the rest, which is within the spread of such runs.

| Per cent of a core, idle, in `up --servers 8 --shards 66`; three runs of 5 s in turns | 63a61d31 | 535e46be6 |
|---|---|---|
| A councillor | 1.0, 0.9, 0.8 | 3.0, 2.7, 2.7 |
| A server | 2.0, 1.6, 1.5 | 2.2, 1.8, 1.9 |
| A gateway | 0.8, 0.8, 0.7 | 1.2, 1.0, 1.1 |

Forgetting transactions was profiled once, with 32 shards, 20,000 accounts and 1,000 payments a second, from second 38. `forget` took 3.9% of the servers' time, choosing whom to ask for reports 1.3%, and taking reports 0.3%.
What grows by the square of the shards is [the number of reports](bugs/bug-h1340-all-reports-at-once.md), since each pair that has met needs one. Only other rules can change that.

## What runs long

Timers in four servers gave these, in 12 s of the peak. The first four rows are the thread's own time, and the last is by the wall clock.

| | Count | Mean, µs | Over 1 ms | Longest, ms |
|---|--:|--:|--:|--:|
| Taking a checkpoint | 1,207 | 134 | 0 | 0.3 |
| Storing one | 1,205 | 388 | 3 | 1.3 |
| The tick of all shards | 961 | 248 | 2 | 1.0 |
| Freeing garbage, of which there was little yet | 961 | 17 | 0 | 0.05 |
| The witness's work in a tick | 963 | 1,189 | 336 | 16 |

So checkpoints no longer read the disk or run long under this load. The witness does: it answered 36,500 doubts at 27 µs each, and made 20,500 scans of the index for them.

Busy shards are worse. These are single runs, and give how many of the spans took over 1 ms, and the longest.

| Flags besides the peak's | Taking a checkpoint | Storing one | Claims in a batch | The witness in 960 ticks |
|---|---|---|---|---|
| `--rate 12000 --watchers 2` | none; 0.3 ms | none; 0.8 | 328 of 16,022; 3.2 | 118; 9.7 |
| `--rate 5000 --hot-rate 15000` | none; 0.6 | 65 of 1,386; 2.5 | | 211; 23 |
| `--shards 4 --retention 5s --history 5s` | 429 of 496; 3.2 | 439 of 495; 3.6 | | 951; 24 |

In the last the witness used its whole fifth of the goroutine, as one stall of 10 ms in each tick. Freeing garbage there took over 1 ms in 106 ticks, and up to 4.9.

## What was changed

1. **Doubts are answered from edits.** The rules already note what each entry's edits have replaced. A copy now keeps those for 3 s ([pastedits.go](../internal/storage/store/pastedits.go)).
   The earlier trial kept replaced records from the entry's changes, which a false state root can make wrong. Edits are the trie's own items, so they are right in any state. Older doubts still search the versions.
2. **The witness works for 1 ms at a time,** and not for up to 20 in each tick. It wakes itself for the rest, so its share is the same. That waking takes no worker, since rogues can keep all of those busy.
3. **An absent number formats no error.** That was 9% of all allocated objects.

Each row has the changes above it. *Busy* is the peak's command with `--shards 4 --duration 10s`. Other work shared the cores, and changed from one minute to the next.

| Three runs in turns | Peak: µs a call | Writes' p99, ms | Busy: µs a call | Writes' p99, ms |
|---|---|---|---|---|
| Before | 83.4, 89.1, 84.7 | 51, 47, 46 | 82.8, 84.2, 85.9 | 231, 911, 57 |
| 1 | 85.7, 84.6, 79.5 | 40, 41, 40 | 74.9, 69.8, 73.1 | 167, 60, 57 |
| 2 | 85.8, 83.1, 83.4 | 50, 44, 40 | 95.5, 70.4, 75.2 | **9% failed**, 57, 45 |
| 3 | 86.9, 83.2, 83.2 | 43, 40, 47 | | |

The first change takes a seventh off both the peak's p99 and the cost of busy shards. **The others' gains, and any in the peak's cost, are within the noise of these runs.**
Profiles see them better: doubts fell from 4.8 µs a call to 0.4, noting edits for them costs 0.3, and the third change saves about 1.

We do not know why that one run failed calls, as it kept no logs. The runs beside it were also disturbed. Nine more with the second change, beside a test suite, failed no call and changed no epoch. Of three such runs without any change, one refused 27% as overload.

## What is left

A call still costs about 84 µs here, against a limit of 18 and a target of 50.

- **The timer's system call,** 2.4 µs in all. Go's timer could fill in between readings, but each would then be wrong by some microseconds, and the bounds on the union's time allow only for a wrong rate. We left it.
- **Polls** cost a councillor about 110 µs each, probably in wake-ups. We did not profile one.
- **Checkpoints of busy shards** take 3 ms in two pieces, and claims up to 8 ms in a batch. Neither was changed.
- **A value that is not cached** may still be read on the deciding goroutine, while the disk's reads seem not to wait. All such reads are 1.1 µs a call.
- The large parts are those of [the budget](the-budget-of-a-call.md): in the first profile here, system calls took 11 µs, SHA-256 8, verifying 7 and allocation 6. Most go by entries, vouches and batches, so they need costs for each server and not for each shard.
