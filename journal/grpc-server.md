# Streams in our own gRPC server, and not a move to grpc-go

> **Current.**

## The problem

etcd's `Watch` is a stream, and our server knew only one request and one reply. We would rather not own a gRPC server at all. So the plan was to move to grpc-go and delete ours,
unless the main job needs otherwise. That job is twice etcd's highest rate through gateways, on one machine whose processors are the limit.

## The trial

977d6b81 has both servers before the same handlers, and `TRIAL_GRPC` chooses. *Tuned* is grpc-go 1.84 with stream workers, fixed windows of 8 MiB, buffers of 64 and 128 KiB, its pool of buffers,
a codec that does not copy the request, and pooled channels. It was also excused from charging unfinished requests and unread replies to a caller's share, which ours does.

    TRIAL_GRPC=512 compare -systems ledgerwatch -servers 4 -shards 8 -connections 1 -keys 5000 -duration 8s -shifting -rate 6000

Everything ran on three cores of a machine that was **busy with other work**, with the variants in turn. So only the ratios mean anything. 15,000 a second was more than those cores could serve.
Each cell is the range of three runs, or of six for ours at 15,000. The last run with 4,096 workers, the worst, shared its cores with a build.

| µs of processor for a call | Gateways, at 6,000/s | Gateways and servers | Gateways, overloaded | Gateways and servers |
|---|--:|--:|--:|--:|
| Ours | 79 to 86 | 247 to 262 | 46 to 61 | 136 to 187 |
| grpc-go, tuned, 512 workers | 148 to 153 | 322 to 326 | 98 to 122 | 185 to 245 |
| grpc-go, tuned, 4,096 workers | 159 to 165 | 317 to 339 | 120 to 219 | 226 to 467 |
| grpc-go, with only the codec | | | 116 to 132 | 225 to 270 |

At best grpc-go nearly doubles a gateway's cost, and adds a quarter to the whole union's. That would take about a fifth off the highest rate, and more as the servers get cheaper.
We had expected a fifth to a third of the gateway's cost, as [the last trial](gateway-pipeline.md) found. We also guessed that 512 workers were too few, but more were worse, probably as each then has a cold stack.

## The choice

Ours stays, as [package grpcserver](../internal/gateway/grpcserver/server.go). Streams added about 170 lines: a goroutine for each, a buffer of unread requests, and one unsent reply at a time, all within the caller's share.
The first draft gave the body of a request for a page to the handler of a call; `TestAnotherClient` caught it.

Not built: grpc-go for watches only. etcd's clients send watches and gets on one connection, so it would take a second port that no client would use.
