# What rules 4 and the fixes beside them cost

> **Current.**

At the peak, about 7% more of the servers' time, and at the median some 10 ms more on a quiet host, and 50 to 80 on a busy one. At a light load, the first of the fixes cost nothing that we could measure. Each bug's entry has what its fix costs in availability.

We ran `ledgerwatch-lab bench --duration 10s` on 32 idle cores, three times at each commit in turns, with 8 servers and 64 shards. No call failed.

| Load | Measure | 13fd760d | bd3c720a |
|---|---|--:|--:|
| `--rate 10000` | Calls a second for each core | 1,243 to 1,259 | 1,238 to 1,266 |
| | Writes' p99, ms | 9.0 to 9.2 | 8.4 to 9.1 |
| | `audit_ratio`, % | 0.8 to 0.9 | 0.8 to 1.0 |
| `--rate 1000 --payments 8 --value-size 200` | Payments a second for each core | 109 to 111 | 111 |
| | p99, ms | 17.8 to 18.5 | 17.5 to 18.5 |

## At the peak

We ran this on 32 cores that had nothing else to do, three times at each commit in turns. No answer was wrong.

    ledgerwatch-lab bench --shifting --servers 24 --shards 2000 --rate 190000 --duration 60s --timeout 3s

| Measure | 13fd760d | 95c750d5 |
|---|--:|--:|
| Failed calls, of 11.4 million | 3,115, 0 and 0 | 16,474, 0 and 0 |
| Servers' time for a call, µs | 93 to 96 | 98 to 99 |
| Reads' median, ms | 12 to 17 | 22 to 24 |
| Writes' median, ms | 22 to 30 | 35 to 37 |
| Writes' p99, ms | 118 to 483 | 146 to 707 |
| Reads that were direct, % | over 99 | 74 to 79 |
| `audit_ratio`, % | 0.9 to 1.0 | 2.1 to 2.8 |

Profiles put much of that down to checking every direct answer: see [H2881](bugs/bug-h2881-doubts-refuse-calls-at-the-peak.md).

A later comparison, by the same method, includes [the union's time](superseded/the-unions-time.md) and [the new rules for overload](overload-is-demand.md).

| Measure | 13fd760d | b9fff5a4 |
|---|--:|--:|
| Time that the host withheld, % | 1.3, 1.2 and 0 | 3.5, 0.2 and 0 |
| Failed calls, of 11.4 million | 0, 0 and 0 | 349,850, 0 and 0 |
| Servers' time for a call, µs | 92 to 98 | 96 to 100 |
| Writes' median, ms | 38, 27 and 21 | 55, 33 and 32 |
| Reads that were direct, % | 99 or more | 71 to 84 |
| `audit_ratio`, % | 0.8 to 1.2 | 2.1 to 3.3 |

In the run that failed calls, the clients ran short of processor time, and took 3 GB against 1.1 otherwise.
The first form of the rules for overload, at 723f9ceb, failed 260,161 and 96,061 calls on a quiet host, and was changed for that.

Doubts have since [been bounded](bugs/bug-h2881-doubts-refuse-calls-at-the-peak.md). On a host that withheld almost nothing from it, 7aaf2884 then failed no call in three runs, and nor did 13fd760d in turns with it.

| Measure | 13fd760d | 7aaf2884 |
|---|--:|--:|
| Servers' time for a call, µs | 92 to 97 | 98 to 99 |
| Writes' median, ms | 21 to 30 | 31 to 34 |
| Writes' p99, ms | 107 to 343 | 117 to 182 |
| `audit_ratio`, % | 0.9 to 1.1 | 1.5 |

## After the last fix

The same method, on a host that was at times busy. Each column has its three runs in order, and no answer was wrong.

| Measure | 13fd760d | 6230474f |
|---|--:|--:|
| Time that the host withheld, % | 7.6, 0.3 and 0.4 | 1.7, 6.1 and 0 |
| Failed calls, of 11.4 million | 150,777, 0 and 0 | 0, 96,758 and 0 |
| Servers' time for a call, µs | 95, 92 and 90 | 100, 99 and 98 |
| Reads' median, ms | 29, 13 and 12 | 50, 92 and 19 |
| Writes' median, ms | 51, 23 and 22 | 73, 134 and 31 |
| Writes' p99, ms | 3,000, 196 and 75 | 350, 1,325 and 103 |
| `audit_ratio`, % | 1.1, 1.1 and 0.9 | 1.8, 2.0 and 1.5 |

The peak nearly fills this machine, so the little more that a call costs leaves less slack when the host withholds time.
