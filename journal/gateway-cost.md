# What a gateway costs

> **Partly superseded** by [gateway-pipeline.md](gateway-pipeline.md) and [batch-interval.md](batch-interval.md): the ballast, the pacing of callers and the fixed 3 ms have gone. Our own gRPC server, the raw socket calls and the early get stand.

## The problem

The comparison with etcd counts the gateways' processor time. At 30,000 operations a second each of eight gateways
serves 3,750, and at 1a832e1 one spent 321 to 405 µs on each: as much as all of etcd.

The profile was flat. Our own handler was 4% of it. At that rate nothing batches by itself, so each request woke the
connection's reader, a handler, the client's goroutine and the writer in turn, and each of those woke an idle thread.

## First: tuning gRPC's server

Variants ran side by side, as gateways of one union of 8 servers and 64 shards, so that they met the same noise. Each had
`GOMAXPROCS=8` and one gRPC connection with 79% gets and 21% puts of 1 KiB on a fixed schedule, for 8 to 12 s. The figure
is the gateway process's user and system time. That small driver is not in the repository; `compare -systems ledgerwatch`
([comparisons.md](comparisons.md)) gives each gateway the same rate, and reports gateways and servers together.

The machine was a 32-core AMD EPYC virtual machine that was **busy with other work**, at a load average of 35 to 60 unless
noted. Only figures in one column can be compared, and none says what a quiet machine would give.

µs an operation at 3,750 a second. The first two runs set the whole against the start. The other three take one change at a
time away from ba8000b.

| | run 1 | run 2 | run 3 | run 4 | run 5 |
|---|---|---|---|---|---|
| 1a832e1 | 405 | 321 | | | |
| all changes | 198 | 162 | 154 | 146 | 139 |
| without processors that follow the load | | | 283 | 256 | 237 |
| without gathering requests | 246 | 218 | 210 | 183 | 155 |
| without gRPC's stream workers | | | 226 | 154 | 148 |
| without 64 MiB of ballast for the collector | | | 165 | 156 | 145 |
| without fixed flow-control windows | | | 160 | 154 | 147 |

- **Processors follow the load** ([`internal/thrift`](../internal/tuning/gateway.go)). With no idle processor, making a
  goroutine ready wakes no thread. A fixed low `GOMAXPROCS` would cap a gateway that carries a whole firm.
- **A busy gateway read its socket once a millisecond.** That added about
  1 ms to the median. 3 ms gave 189 and 161 in runs 1 and 2, and 2 ms with the client's batches twice as far apart gave 181
  and 156: little more, for another 1 to 3 ms.
- **The ballast** doubles resident memory under load, from 58 to 121 MB. It was preferred to a higher `GOGC`, which would
  also multiply a heap that overload has made large.
- **No timer, context or copy for a call**, and metrics looked up once. With the workers and the windows that was 332
  against 290 in an earlier run.

### A wrong guess

The first rule took more processors only when those in use were 85% full (f3f48b1). It had the best figures above, and a
bad tail: on a crowded machine a process is short of processors without ever filling them, and a step in load took it
several checks to follow. 32b93a2 also takes more when over one goroutine in twenty waits 4 ms for a processor.

| µs an operation, and p99 in ms | 3,750/s | 12,000/s | 3,750/s, load average 125 |
|---|---|---|---|
| fixed at 8 | 216, 63 | 113, 54 | 151, 158 |
| by use alone | 140, 239 | 81, 73 | 90, 394 |
| by use and by waiting | 186, 104 | 97, 54 | 145, 161 |

So on a crowded machine most of that saving is given back, in exchange for most of the tail. These are single runs; at a
load average of 130 all three variants failed operations at 12,000 a second, the second by far the most. On a
machine with cores to spare goroutines should seldom wait and the saving should stay, but that has not been measured.

## Then: one wake-up a beat, and no goroutine for a call

That left 128 µs at 5d3a0fe, by `perf record` of the gateways under `compare -rate 30000` on 16 busy cores. gRPC's reader,
writer and handlers were 39%, the client's goroutine 21%, reading and verifying replies 17%, the scheduler 14%, and the
runtime's monitor thread, which Go's own profiler cannot see, 5%. No line was slow. Every line was cold: decoding one request
took 4 µs, as each wake-up found the caches empty.

`compare` now reports the gateways apart. Where the table says *stand-ins*, the servers were one process that signs real replies
every 6 ms and does nothing else, which is not in the repository. The machine was again **busy with other work**, and again only
figures in one column can be compared. Each gateway served 3,750 operations a second.

| µs an operation | Real servers, in turn | Stand-ins, side by side, load average 32 | The same at 17, and wake-ups a second | Stand-ins, all 8 gateways |
|---|---|---|---|---|
| 8f8b876, the start | 142, 133 | | | 153 |
| a0096f9, raw reads and writes | 131, 126 | 117, 115 | | |
| d578cfe, and a server of our own | | 81, 87 | 110; 1,427 | |
| 3c65a3b, and dozing (dropped) | | 79, 86 | 80; 382 | |
| 7d7ddb6, and beats instead | | 77, 82 | 77; 713 | |
| 1389fda, with [the client's changes](superseded/client-cost.md) | | | | 65 |

In the two middle columns every gateway had one processor. The first two count six idle gateways as well.

- **Raw reads and writes** ([`thrift.Conn`](../internal/tuning/conn_linux.go)). Any ordinary system call wakes the monitor
  thread, which then looks every 20 µs. A socket that never blocks needs no watching.
- **A server of our own** ([`unary`](../internal/gateway/grpcserver/server.go)). A connection has two goroutines and a call none, and all
  replies of one beat leave in one write. It had been turned down because it faces every caller's bytes. What changed our mind is
  how little is ours: x/net's `http2` and `hpack` parse every frame and header, as they do for gRPC, and etcd's own types decode
  every message. The 640 lines that remain know one request and one reply, and end the connection on any offence. They are tested
  with gRPC's client, the standard library's, etcd's, `etcdctl`, hand-made offences and a fuzzer. gRPC's C, Java and Python clients have not been tried.
- **Dozing** put the whole process to sleep between batches, holding its only processor, so that no packet could wake it. It has
  the fewest wake-ups, but works only on one processor and stops the HTTP door and the collector too.
- **Beats** ([`batch.go`](../client/batch.go)) get the same from the kernel, on any number of processors: sockets that are busy wake
  nobody, and are all read every 3 ms, callers' included (`thrift.Paced`, since removed). The seals of one
  beat are verified as a batch. A reply now waits for the beat too, which added about 1.5 ms to the median. At first a caller's word that it had
  room for more waited as well: at 25,000 a second on one connection a tenth of the replies were held up by that. A reply that lacks room now ends the wait
  (b6f9d2c); the machine was too busy to show what that gains.
- **Huge pages** under the heap gave 120 and 115 µs against 112 and 109, and longer tails. Not kept.

The server of our own matters most on a crowded machine, and beats on a quiet one, where each wake-up has to rouse a core.

With real servers, `compare -systems ledgerwatch -rate 30000 -procs 4 -keys 20000` on 16 busy cores gave the gateways 105 and 140 µs
at the start, and 60 and 76 at 25bba9b, each in turn with the other. Taking a second processor sooner, at 70% and not 85%, cost 2 to 3 µs at 12,500 a
second, and the machine's noise hid whatever it did for the tail. It was not kept.

### A Txn that loses

Short of overload, the writes' p99 was about 10 ms above the reads'. A compare-and-swap that loses is a write and then a get, and under Zipf's
law more than one write in a hundred loses. So on a key where one has lost lately, the gateway begins the get 8 ms after the write, without
waiting for it (`contention.go`, d8d2544). Any get of the Txn's own at which the comparison is false
will do, so this can only save time. Three runs side by side, of `compare -servers 4 -connections 1 -rate 7000 -keys 500`:

| p99, ms | Reads | Writes | Server µs an operation |
|---|---|---|---|
| One after the other | 51, 44, 42 | 63, 56, 54 | 191, 194, 194 |
| With the early get | 50, 47, 41 | 53, 51, 45 | 193, 196, 191 |

A get beside every Txn would add a sixth to the operations (arithmetic). A conflict's reply that named the whole record would need
no get at all, but changes the rules and shows a writer what it may not be allowed to read. Neither was built.

## What is left

The profile is flat: sending to servers 9%, reading from them 9%, verifying and signing 12%, HTTP/2 and protobuf 22%, the session 18%, the
scheduler and its monitor 14%. About half is a beat's fixed cost: with stand-ins and `compare -rate 100000`, of which the busy machine
served 92,000, a gateway took 29 µs an operation (25bba9b).
