# Rounds that begin by the clock

> **Partly superseded** by [the-peaks-device.md](the-peaks-device.md): light loads now have shorter rounds, with more steps.

## The problem

A batch costs a server over a millisecond however little it holds, and a write waited for a batch at each of four hops. So cheap calls were slow, and quick ones dear.
The [interval](own-backlog.md) also shrank until the machine was full, and the peak's p99 was [116 to 427 ms](the-peak-under-rules-5.md).

## What was chosen

- **Busy processes work in [rounds](../internal/loop/rounds.go) of 3, 6 or 12 ms,** which begin at multiples of the wall clock. Clients send a third of a round before. Servers take those calls at the start, and the entries at 38%.
  They sync once for both, and look for vouches at 84% if any are awaited. Clocks bear only on speed.
- The length follows the same readings as the interval did, but is at most 15 ms for each processor that the process uses or waits for. By the wait alone, the thin load swung between 6 and 12 ms.
- A tick is put off until a sync has begun. Frames go to servers before clients. Polls for the time are written at once. None of these three was measured alone.

## The trials

All ran on 32-core AMD EPYC virtual machines, once each, for 8 to 10 s. So their costs include the heap's first growth. **Compare only within a table:** each is another machine.
*Withheld* is the time that the host kept from the processors. Runs in which that was over 3% are left out, which is a quarter of them; there the peak's p99 was 160 ms to 3 s with any design, and some failed calls.

    peak: ledgerwatch-lab bench --shifting --servers 24 --shards 2000 --rate 190000 --timeout 3s
    thin: ledgerwatch-lab bench --shifting --servers 48 --shards 400 --rate 38000 --keys 40000 --timeout 3s

| Fixed lengths, with under 0.2% withheld | µs a call | Median write, ms | Writes' p99, ms |
|---|--:|--:|--:|
| Peak: a plain interval of 6.25 ms, at multiples of the clock | 78 | 29 | 50 |
| Peak: rounds of 12.5 ms; twice, and once as the machine's first run | 75, 72; 91 | 28, 28; 32 | 48, 46; **481** |
| Peak: the same with no step for vouches | 68 | 35 | 61 |
| Thin: rounds of 6.25 ms | 329 | 14 | 21 |
| Thin: the same with no step for vouches | 306 | 17 | 31 |

| With up to 3% withheld | µs a call | Median write, ms | Writes' p99, ms |
|---|--:|--:|--:|
| Peak: 12 ms, with three moments for vouches; two; one | 80; 80; 80 | 29; 29; 30 | 59; 57; 57 |
| Peak: 9 ms, with three; two | 85; 88 | 23; 27 | 45; 54 |
| Thin: 6 ms, with three; one | 358; 326 | 14; 14 | 23; 23 |

| Before rounds (95092af0), and then with them; up to 2.2% withheld | µs a call | Median write, ms | Writes' p99, ms |
|---|---|---|---|
| 8 servers, 6,400 a second | 818, 696 | 5.6, 5.2 | 11, 9 |
| 8 servers, 30,000 a second | 240, 223 | 12, 11 | 28, 22 |
| Peak | 100, 85 | 54, 33 | 351, 123 |

That last pair also differs by other work of the same day, and has the steps for late entries that were taken back. At 300,000 a second, once, a call cost 65 µs and none failed, but the p99 was 801 ms: the clients had filled their eight processors.

So most of the gain is from a length that holds still. Beside a fixed plain interval, rounds save about 5 µs and 3 ms at the peak, far less than their arithmetic promises.

## Beside the last release

Three runs each, in turns, of 30 s at the peak and 15 s on the thin load, with default settings. bd45ffdd has all of the same day's other work too. No call failed, and no answer was wrong. Audit traffic was under 1.5% of data with rounds.

| | µs a call | Median read, ms | Median write, ms | Writes' p99, ms | Withheld |
|---|---|---|---|---|---|
| Peak: 63a61d31 | 102, 99, 97 | 32, 19, 17 | 49, 32, 28 | 175, 164, 70 | 1%, 0.2%, 0.1% |
| Peak: bd45ffdd | 79, 79, 79 | 20, 20, 19 | 29, 30, 28 | 135, 102, 51 | 0.1% |
| Thin: 63a61d31 | 458, 415, 401 | 11, 6.7, 6.3 | 20, 12, 10 | 68, 22, 20 | 7%, 0.3%, 0.1% |
| Thin: bd45ffdd | 306, 325, 300 | 8.4, 8.5, 8.1 | 14, 15, 14 | 29, 30, 28 | 0.1% |

**Every target is missed.** The peak costs 80% of what it did, and not half, and its p99 is not under 35 ms. The thin load costs 75%, and not 60%. **Its p99 on a calm host is 8 ms longer,** and not halved: that is the price of the lower cost.
Two of the peak's runs stalled on a calm host. Their reads' p99 was only 62 and 55 ms, which points to syncs, but they had no timers.

## Why a write still takes two rounds

Timers in all processes gave these at the peak, on a calm host, in rounds of 12 ms. The steps count from their moments.

| ms | Median | 9 of 10 | 99 of 100 |
|---|--:|--:|--:|
| A server's step for calls | 2.6 | 4.2 | 7.5 |
| Its step for entries | 2.0 | 3.7 | 5.9 |
| A sync, of which there are 1.5 in a round | 2.0 | 3.7 | 6.7 |
| From an entry to its receipt | 10.7 | 17 | 24 |
| A client's step for answers | 2.9 | 4.2 | 7.5 |
| A write, from the round in which it leaves | 21 | 30 | 43 |

Servers and clients are each busy for over half of a round, and each step waits for the slowest of three. So half of all writes miss a step. Only less work can mend that.

**The stalls behind the worst runs** came with withheld time, in every run of the peak that had these timers but one, which was a machine's first. In one of 45 s with 5% withheld, every kind of step was stretched alike, and two thirds of the servers' longest waits were syncs.
Only one in ten of the servers' other long steps met a collection. On calm hosts a few syncs in each run take 30 to 45 ms, at several servers in the same second. They share one device, and we did not trace that further.

## What it costs

**[Through gateways](cheaper-doors.md) at a light load, the medians became worse than 63a61d31's:** at 30,000 a second, 8.5 to 11.7 ms for reads against 3.8 to 5.7, on a machine that was three quarters idle.
A round was then 96 waits long, and is now 64. The likely cause is that processes which wake together wait for each other, and take that for a crowded machine.

It is a trade. These runs were in turns at cc171b8f on 32 quiet cores, for 6, 8 and 15 s. No call failed. In the first run of 64 waits the host was busier than in the others.

| Load | Waits in a round | Median read, ms | Median write, ms | Writes' p99, ms | µs a call |
|---|--:|---|---|---|---|
| 30,000 a second through gateways, with their time | **64** | 7.7, 5.6, 6.1 | 13.3, 11.0, 11.4 | 28, 20, 21 | 288, 299, 283 |
| | 24 | 3.0, 2.8, 2.7 | 7.1, 6.7, 6.5 | 25, 22, 24 | 645, 648, 651 |
| Thin | **64** | 10.8, 8.7, 8.5 | 19.9, 14.7, 14.0 | 41, 30, 30 | 365, 305, 303 |
| | 24 | 8.6, 8.6, 8.6 | 13.9, 13.9, 13.8 | 28, 28, 28 | 432, 443, 445 |
| Peak | **64** | 21, 19, 19 | 33, 28, 27 | 104, 53, 49 | 89, 78, 79 |
| | 24 | 20, 20, 20 | 29, 29, 29 | 71, 69, 68 | 95, 95, 96 |

So 24 waits halve the light load's medians at over twice the cost, and make the peak dearer and slower. We kept 64. One constant cannot serve both: the length should follow a target for the wait, and the processors that are really idle.

With delay between firms, frames miss the steps that were meant for them. On four busy cores with `--rtt` of 2 and 15 ms, twice each, rounds cost 8% less and their median write was 0.5 to 7 ms longer. Three of the four had a worse p99, on a machine too disturbed to judge that.
Values of 100 kB, one hot key and payments were no dearer there, once each. The median payment took 61 ms against 52, and its p99 115 against 190.

## What failed

- **Fixed moments that left a client a quarter of a round to hear and send:** its calls then came late, and most rounds had two syncs. Taking no late calls at all saved 7 µs then, and nothing once clients sent earlier.
- **Cheaper late entries** (749e2668): a sweep during the sync, no holding of a sync that a leader awaits, and a further step for clients. That made a quarter of a sync more in each round, and no run showed a shorter tail.
- **Five other sets of moments** changed the peak by under 3 µs and 10 ms, in no order.

## Not tried

- A tenth of the thin load's entries wait at a follower for its latest, by 0.7 ms, and so miss the sync. The likely cause is that a bound drifts by 2.5 ms between polls, and servers poll at different moments.
- A client could send earlier by its distance from the servers.
- Rounds of 24 ms in a small union whose host withholds time. Separate machines, and clocks that differ.

[The timers and the switches](rounds-probe.patch) apply to b319df3c.
