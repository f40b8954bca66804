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
