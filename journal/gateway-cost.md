# What a gateway costs

## The problem

The comparison with etcd counts the gateways' processor time. At 30,000 operations a second each of eight gateways
serves 3,750, and at 1a832e1 one spent 321 to 405 µs on each: as much as all of etcd.

The profile was flat. Our own handler was 4% of it. At that rate nothing batches by itself, so each request woke the
connection's reader, a handler, the client's goroutine and the writer in turn, and each of those woke an idle thread.

## How it was measured

Variants ran side by side, as gateways of one union of 8 servers and 64 shards, so that they met the same noise. Each had
`GOMAXPROCS=8` and one gRPC connection with 79% gets and 21% puts of 1 KiB on a fixed schedule, for 8 to 12 s. The figure
is the gateway process's user and system time. That small driver is not in the repository; `compare -systems ledgerwatch`
([comparisons.md](comparisons.md)) gives each gateway the same rate, and reports gateways and servers together.

The machine was a 32-core AMD EPYC virtual machine that was **busy with other work**, at a load average of 35 to 60 unless
noted. Only figures in one column can be compared, and none says what a quiet machine would give.

## What was kept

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

- **Processors follow the load** ([`internal/thrift`](../internal/thrift/thrift.go)). With no idle processor, making a
  goroutine ready wakes no thread. A fixed low `GOMAXPROCS` would cap a gateway that carries a whole firm.
- **A busy gateway reads its socket once a millisecond** ([`gather.go`](../internal/gateway/gather.go)). That added about
  1 ms to the median. 3 ms gave 189 and 161 in runs 1 and 2, and 2 ms with the client's batches twice as far apart gave 181
  and 156: little more, for another 1 to 3 ms.
- **The ballast** doubles resident memory under load, from 58 to 121 MB. It was preferred to a higher `GOGC`, which would
  also multiply a heap that overload has made large.
- **No timer, context or copy for a call**, and metrics looked up once. With the workers and the windows that was 332
  against 290 in an earlier run.

## A wrong guess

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

## What is left

In a profile taken with gathering but before the processors, gRPC's reader, writer and handlers were 43%, checking servers'
seals 12%, the client's own goroutine 18% and the scheduler 15%. Only an HTTP/2 server of our own, with no goroutine for a
call, would remove much of the first. It was not built: it would face every caller's bytes.
