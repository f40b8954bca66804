# One machine's figures with dated gets

> **Current.**

Today's build ran in turns with ead48d02, three times each, on 32-core AMD EPYC virtual machines. It is f9cedf1c, and 6317357e through gateways. The commands are those of [the manual](../docs/performance.md). No answer was wrong.
The host withheld at most 3%, but for the peak's third turn: 11% from ead48d02 and 4% from today's. ead48d02 reads directly, and can give [an old header](dated-gets.md).

The day's changes each have their own page: [the servers' work](what-a-dated-get-costs.md), [storage](what-storage-costs.md), [rounds and packets](thin-rounds.md), [gateways](a-gateways-signatures.md), [watchers](late-watchers.md), [payments](a-payments-cost-again.md) and [240 servers](the-full-shape-with-dated-gets.md).

## Steady load

| | | Median get, ms | Median write | Worse p99 | Servers' µs a call | Failed |
|---|---|---|---|---|---|---|
| The peak, 60 s | ead48d02 | 21, 20, 193 | 32, 29, 271 | 153, 92, the time-out | 90, 87, 93 | 0, 0, 7.3% |
| | Today | 42, 41, 146 | 42, 41, 144 | 391, 614, the time-out | 93, 92, 93 | 0, 0, 5.5% |
| Thin | ead48d02 | 8.8, 8.5, 8.8 | 15, 14, 15 | 39, 30, 31 | 398, 407, 390 | 0 |
| | Today | 13, 13, 16 | 13, 13, 16 | 25, 24, 33 | 376, 371, 373 | 0 |
| Light | ead48d02 | 1.9, 2.0, 1.8 | 4.6, 4.7, 4.4 | 9.0, 8.1, 7.2 | 799, 672, 634 | 0 |
| | Today | 3.9, 3.5, 5.3 | 4.2, 3.7, 5.4 | 7.6, 7.3, 9.9 | 1,012, 1,113, 901 | 0 |

Dated gets had cost the peak 13% more processor time, and now cost 3 to 5%. **Its tail is worse than ead48d02's.** In the calm seconds the p99 is 60 to 80 ms against 45 to 65.
But when the device stalls, every get now waits for it too, and a call writes 2,350 bytes against 2,100. The worst second reached 852 and 1,180 ms, against 295 and 205.

## Through gateways

These are runs of 30 s, and give the worse p99 in milliseconds.

| etcd at 35,000 | 40,000 | 45,000 | Today at 105,000 | 120,000 | ead48d02 at 120,000 |
|---|---|---|---|---|---|
| 28, 23, 23 | 100, 34, 35 | 197, 46, 119 | 46, 38, 49.7 | 61, 45, 62 | 66, 49, 105 |

The highest rate that held 50 ms in all three runs is 35,000 for etcd and 105,000 here, which is three times. **Turn by turn the aim was met once in three:** etcd held 35,000, 45,000 and 40,000, and we 105,000, 120,000 and 105,000. No higher rate was tried for either.

## One shard, watchers and payments

| | ead48d02 | Today |
|---|---|---|
| One shard: calls served a second, of 80,000 | 46,600, 46,500, 51,300 | **34,400, 37,700, 34,200** |
| Watchers: the changes' p99, ms | 3,174, 277, 266 | 275, 259, 275 |
| Eight accounts: p99, ms | 152, 240, 213 | 161, 166, 182 |
| A million accounts: made a second | 6,390, 8,480, 8,260 | 7,560, 9,190, 8,180 |
| The same: failed | 29%, 0, 0.7% | 15%, 0, 0.1% |
| Batches: made a second | 15,100, 29,500, no report | 18,400, 25,100, 14,800 |
| The same: failed | 31%, 0, no report | **34%, 3%, 46%** |

One run of ead48d02's batches ended with no report, and its error was not kept. Today's batches never kept up, where ead48d02's did once. [That was traced later](what-limits-batches.md).

## What stands in the way

- **The peak's cost** is cache misses in many places, and no one part has over a few per cent. Rounds of 12 ms alone make a call take 16 to 28 ms, and rounds of 6 cost 18% more, which the machine does not have.
- **The peak's tail** is the one device, which stalls under a bare probe of the same bytes too. Writing much less needs another format.
- **The thin load's get** needs a sync at three servers, which takes about 2.5 ms on the shared device. No length of rounds gave a median under 11.6 ms.
- **One shard** may have two checkpoints without a receipt, and gets now wait in the same queue. More needs new rules.
