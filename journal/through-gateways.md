# The main job through gateways, beside etcd

> **Current.**

## The problem

Through gateways the union should keep a p99 of 50 ms at twice the rate at which etcd does. At 30,000 calls a second its median read should be half of etcd's, and its median write the same.

*Quiet* runs are `compare -shifting` on a 32-core AMD EPYC that ran nothing else, with 8 servers, 64 shards and 8 gateways. Each lasted 4 to 6 s, on a store that had already been under load.
Waits are in ms, and costs in µs of processor for a call.

| Quiet runs | Rate | Median read | Median write | Worse p99 | Servers | Gateways | Load |
|---|--:|--:|--:|--:|--:|--:|--:|
| etcd, twice | 30,000 | 7.2, 8.8 | 5.5, 6.6 | 18, 21 | 350 | | 127 |
| etcd, twice | 50,000 | 10, 12 | 8.1, 9.1 | 32, 41 | 303 | | 102 |
| etcd, once | 65,000 | 120 | 90 | 307 | 274 | | 81 |
| Before | 6,400 | 1.2 to 1.3 | 3.0 to 3.3 | 6 to 7 | 920 | 450 | 250 |
| Before | 30,000 | 5.3 to 6.1 | 9.5 to 11 | 27 to 37 | 300 | 150 | 107 |
| Before | 100,000 | 20, 25, 29 | 31, 37, 45 | 71, 109, 111 | 99 | 54 | 67 |
| After (c0490b70) | 30,000 | 3.6 to 4.0 | 7.5 to 8.3 | 24 to 27 | 294 | 148 | 112 |
| After | 85,000 | 8.2 to 9.4 | 16 to 19 | 44, 47, 52 | 112 | 62 | 69 |
| After | 100,000 | 9.2 to 11 | 18 to 21 | 50.3, 53, 57 | 93 | 52 | 66 |

**The targets are missed:** the rate by a little, and the median write by a third. The first 6 s at 100,000 on a new store had a p99 of 63, 65 and 446 ms.
*After* also has [repeated direct reads](asking-again.md), a cache of records, a more exact timer and sampled seals. They were not timed apart from the changes below, and may well be most of the gain.
The cost hardly moved, because whatever is saved becomes shorter batches.

## Where a gateway's time goes

The profile is flat. Of about 45 µs, the session takes 30%, reading HTTP/2 20%, reading and verifying replies 20%, writing HTTP/2 10% and the scheduler 10%. No receipt is built unless a caller asks.
gRPC's own client, in the load, costs more than the gateway. By arithmetic no window is the cause: a line-up's is over 1,000 calls, and a whole gateway has about 200 under way.

Each change was tried by itself only on three cores of a busy machine, with four servers and one gateway. There a p99 means nothing, and a cost varies by a tenth.

| Change | Why | By itself |
|---|---|---|
| A small transaction is not encoded to check its size | That was done three times, with hashing | 5% of the gateway's profile |
| [A compare-and-swap is a write and a get](../internal/gateway/etcdswap.go) | As transactions, 5% of the calls took about an eighth of the time | Servers and gateway: 199 to 212 µs, against 213 to 220 |
| Pings are answered after 10 ms | gRPC's client pings after each reply | 1,250 writes a second against 1,400, at 3,750 calls. No gain in time showed |
| Calls end under a lock of their own | Among 240 servers, the session waited 5% of its time for the connection's | Not measured |
| A busy gateway's heap may grow further | It collected every 0.6 s, for 9 ms of its one processor | Every 2 to 4 s, in a run with more writes. It can hold 128 MiB of garbage |
| The load's own collector runs seldom, and its newest worker goes first | It collected for 40 ms in each second | **This is no gain of the store's,** but is in *after*. etcd's rows are from before it |

A swap sends its get at once only if the revision that it expects is under two seconds old. By arithmetic that leaves under one write in a thousand to lose unexpectedly, and take a second round.

## Shorter batches do not pay

We guessed that the wait was the batch intervals. On three cores, 3,000 calls a second took 3.7 ms for a read with none, and 13.7 ms with the usual. On the quiet machine it was otherwise.
Each cell is the median write and the writes' p99, from one run. Runs in which the host withheld processors are left out.

| Intervals of servers and gateways | 30,000 | 100,000 |
|---|---|---|
| By the machine's load, from 50% to 80% (kept) | 8.1, 25 | 20 to 23, 43 to 56 (four runs) |
| From 65% to 90% | 8.7, 47 | 24, 66 |
| From 75% to 95% | 7.1, 41 | 20, 65 |
| None, and none | 9.0, 49 | 55, 161 |
| None, and 0.5 or 2 ms | 6.8, 43 | 22, 76 |
| 0.5 ms, and none or 1 ms | 8.2, 48 | 23, 84 |
| Short, and replies read four times in each | 7.7, 46 | 32, 102 |
| The usual, and at least three processors for a gateway | | 28, 87 |

At best the median gains a millisecond, for a third more processor time and a worse tail. A batch that ends at three calls for each server, with processors taken sooner, gave p99s of 70 to 83 ms beside *before*, but cost gateways a fifth more at 30,000. It was not kept.

## What is left

The tail is stalls, since it is 25 ms even at 30,000. On busy cores, a checkpoint of one of so few shards holds the leader for 5 ms, then the followers, and storing it holds each for 7 ms more.
Servers under equal load also collect garbage, and flush their indexes, at the same moments. We did not find which of these counts most. With 512 shards, or 16 servers, *before* was no better.

## The other ways in

One run each, through one gateway of four servers, all on three busy cores.

| | Result |
|---|---|
| HTTP, 100 bytes, one caller | Get 1.0 ms, put 3.2 ms |
| The same, 256 callers | 9,800 gets or 5,400 puts a second. The gateway takes 115 µs, mostly in net/http and the kernel, and 13% for the receipt |
| HTTP, 1 MiB | Get 4.3 ms, put 22 ms. Eight callers move 308 or 109 MiB a second |
| `ledgerwatch get` or `put` | 39 ms, nearly all to start the program. `etcdctl get` takes 34 |
| A history of 617 versions | 0.2 s, and 0.05 s to verify |
| 50,000 records of 200 bytes | Import 3.4 s, export 2.1 s, verifying that 0.85 s, listing 1.6 s |

The worst gap was the listing, which [fetched its pages twice over](cheaper-claims.md).
