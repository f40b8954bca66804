# The peak under rules 5

> **Current.**

## The question

Rules 5 add polls for the time, stamps, ages and the indexes' invariants. What do they cost the main job at its full rate?

    ledgerwatch-lab bench --shifting --servers 24 --shards 2000 --rate 190000 --duration 60s --timeout 3s

Each pair ran in turns on a 32-core AMD EPYC virtual machine that ran nothing else. Runs are in order. No answer was wrong.

## The runs

| Build | Servers' µs a call | Median write, ms | Worse p99, ms | Failed, of 11.4 million | Time that the host withheld |
|---|---|---|---|---|---|
| 63a61d31 | 101, 98, 99 | 296, 34, 33 | 1,547, 131, 603 | 72,284, 0, 2 | 8%, 0%, 0% |
| Rules 5, at 535e46be | 99, 98, 100 | 107, 39, 43 | 386, 466, 1,105 | 0, 0, 3,976 | 1.5%, 0%, 0% |
| With [the witness's changes](the-deciding-goroutine.md), at 44fbb0db | 99, 95, 95 | 45, 35, 33 | 1,028, 183, 294 | 26,215, 0, 0 | under 1% |
| And [the new pace](own-backlog.md), at 0b5771d8 | 96, 95, 97 | 33, 37, 35 | 132, 116, 427 | 0, 0, 0 | up to 1% |

The first two rows are one pair, and the last two another. The first run of 63a61d31 says nothing about a p99.

## What they show

- **Rules 5 cost the servers about 1% here,** which is within the spread. The council's part rose from 1.2 µs a call to 3.4, and the clients' time from 27 to 31. On calm hosts the median write rose by 5 to 10 ms.
- Servers and clients together fill three quarters of this machine, and savings turn into shorter batches. So the 7% that [a fixed interval](the-deciding-goroutine.md) shows is hidden here.
- The witness's changes saved about 3 µs, going by two different pairs.
- The new pace cost a fifth more on five shared cores, but nothing here. Its p99 was lower in two turns of three, which three runs cannot tell from chance.
- **The targets are missed:** the cost is twice 50 µs, and the best p99 over three times 35 ms. The stalls behind the worst runs are untraced. The largest step that is left is to pay for each server, and not for each shard.

## Beside payments, as a firm dies

The same union took 100,000 calls a second for 30 s, and 1,000 payments a second among 1,000 accounts. A firm was killed after 10 s. No call or payment failed, and every answer and balance was right.

| Build | Failover, s | Writes' p99, ms | Median payment, ms | Payments' p99, ms |
|---|---|---|---|---|
| 63a61d31 | 0.75, 0.51, 0.57 | 302, 62, 60 | 98, 70, 67 | 415, 186, 195 |
| 0b5771d8 | 0.67, 0.57, 0.53 | 95, 72, 66 | 54, 49, 50 | 200, 141, 139 |
