# A fast lane for HTTP, and what the doors cost

> **Current.**

## The problem

HTTP should cost at most a third more than etcd's API. `compare -http` showed that a gateway took 132 µs for a call there, against 55. About a third of that was net/http's server itself:
a second goroutine and a third read for each request, a context, four deadlines, and copying and sorting the headers, of which the receipt has 3 KiB.

## Options

| | |
|---|---|
| Another HTTP server, such as fasthttp | Not tried. It has its own types, so every route would be rewritten, and a lax parser behind nginx is a danger |
| A whole server of our own | Chunks, `100-continue`, streams and their limits would all be ours |
| [A lane](../internal/gateway/front/lane.go) for plain requests only | Chosen. net/http parses, the handler is the same, and anything unusual goes to net/http's server with its bytes unread |

`TestTheLaneAnswersAsTheServerDoes` sends the same odd streams down both ways. The price is that a connection that has left the lane, as for a value over 8 KiB, never returns.
The first version left it at any query. It gained nothing, since a key with a zero byte goes in the query, and soon every connection had met one.

## Each change's gain

Four gateways of one union ran side by side on three crowded cores, each with 2,000 calls a second in the peak's mix. The figures are a gateway's µs for a call, in three runs. In the first, the HTTP loads fell two seconds behind.

| etcd's API | HTTP before | In the lane | And with receipts declined |
|---|---|---|---|
| 74, 71, 67 | 142, 153, 150 | 124, 118, 117 | 106, 102, 98 |

What is left of the gap is a write and two reads for each call, where HTTP/2 shares them among many, and parsing. A receipt costs about 17 µs to build, spell and send, and has every seal checked.

The path of etcd's API was profiled again, and nothing was changed. HTTP/2 and protobuf are a quarter of it, and no function of ours has 1% by itself.

By `BenchmarkGuard` on the same cores, a policy of a hundred prefixes adds 0.3 µs to a call. The access log adds 5 to 6 µs to a write, which is about 1 µs a call in the peak's mix.

## Beside etcd and 63a61d31

[trial.sh](../compare/trial.sh) ran three times for each version, in turns, on a quiet 32-core AMD EPYC. Each rate lasted only 3 s. The host withheld 123 s of processor time from the first turn of etcd and 63a61d31, and up to 11 s from the others.
Waits are in ms. Costs are µs for a call, of servers and gateways together, with the gateways' part in brackets. No call failed or was wrong.

| | Rate | Median read | Median write | Worse p99 | Cost |
|---|--:|---|---|---|---|
| etcd | 30,000 | 9.5, 8.1, 8.5 | 7.1, 6.1, 6.5 | 22, 20, 21 | 332 to 347 |
| etcd | 50,000 | 17, 11, 10 | 14, 8.8, 7.9 | 416, 31, 30 | 281 to 294 |
| etcd | 60,000 | 1,375, 14, 13 | 1,248, 12, 11 | 2,617, 76, 40 | 264 to 344 |
| 63a61d31 | 30,000 | 5.7, 4.0, 3.8 | 12, 8.2, 7.8 | 50, 24, 24 | 436 to 452 (138 to 150) |
| Now | 30,000 | 12, 10, 8.5 | 19, 16, 13 | 33, 28, 21 | 228 to 247 (84 to 93) |
| 63a61d31 | 100,000 | 33, 17, 18 | 56, 30, 31 | 365, 100, 96 | 157 to 163 (56 to 61) |
| Now | 100,000 | 18, 14, 14 | 30, 25, 25 | 61, 50.4, 61 | 117 to 124 (49 to 52) |
| Now | 150,000 | 45, 24, 22 | 71, 42, 39 | 248, 82, 74 | 97 to 103 (41 to 43) |

The other cases had four servers and two gateways on ten or twelve cores, three cases at a time.

| | Rate | Median read | Median write | Worse p99 | Cost |
|---|--:|---|---|---|---|
| 100 bytes, 63a61d31 | 30,000 | 8.5, 6.4, 6.0 | 15, 11, 10 | 32, 27, 21 | 142 to 157 |
| Now | | 12, 9.2, 6.3 | 17, 14, 11 | 29, 25, 21 | 108 to 120 |
| 100 KiB, 63a61d31 | 1,500 | 2.4, 1.8, 1.7 | 7.3, 5.4, 5.4 | 14, 9.5, 9.6 | 1,936 to 2,182 |
| Now | | 4.8, 4.3, 3.2 | 13, 12, 8.1 | 20, 18, 14 | 1,644 to 1,749 |
| One key, 63a61d31 | 20,000 | 8.7, 6.5, 6.9 | 11, 8.3, 8.7 | 32, 30, 29 | 192 to 195 |
| Now | | 8.7, 8.4, 6.6 | 12, 11, 9.3 | 23, 22, 17 | 167 to 168 |
| etcd's API | 20,000 | 9.4, 10, 5.9 | 14, 16, 10 | 24, 29, 18 | 155 to 168 (47 to 52) |
| HTTP | | 14, 19, 9.4 | 20, 27, 13 | 33, 46, 26 | 179 to 189 (88 to 106) |
| HTTP, with receipts declined | | 12, 18, 8.9 | 18, 25, 13 | 30, 41, 22 | 160 to 170 (69 to 78) |

**Only the costs meet their targets.** From 100,000 a second a call takes under half of etcd's time. HTTP costs the whole union 8 to 17% more than etcd's API, though a gateway 69 to 104% more.
The p99 is over 50 ms even at twice etcd's rate. **At lighter loads the medians are worse than 63a61d31's,** and at 30,000 neither is below etcd's. We suspect that [rounds](rounds.md) grow long while processors are still idle, and did not test that.
