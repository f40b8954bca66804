# Losing one gateway of two

> **Current.**

## The problem

When one gateway of two is cut off, killed, frozen or restarted, no get should fail after the first second, nor any write that may be repeated. [The first attempt](stalls-and-lost-links.md) made a gateway refuse new calls once it knew that it was cut off.
That left a frozen gateway, which can refuse nothing. A trial under load then showed another gap: the calls that a gateway had taken in the 0.6 s before it knew were held for their whole time.

## The trial

Real processes on three busy cores, with four servers and two gateways behind TLS. Each kind of caller had 32 loops of a put and then a get, for 9 s, with the fault at 2 s. etcd's client had deadlines of 2 s, and nginx's callers 20 s.
Every get had to show the last put, and over etcd's API each key's version had to equal its puts. None was wrong. The driver is not in the repository. Each cell is from one run.

| Failed puts, gets; longest put, get | nginx | etcd's Go client | With `failover` |
|---|---|---|---|
| Frozen | 0, 0; 15.0, 0.74 s | 58, 77 | 0, 0; 0.76, 0.74 s |
| Killed | 0, 0; 0.13, 0.07 s | 5, 0 | 0, 0; 0.07, 0.04 s |
| Restarted | 0, 0; 0.18, 0.11 s | 0, 0 | 0, 0; 0.06, 0.04 s |
| Cut off, before calls were let go | 0, 0; 10.0, 0.71 s | 24, 0 | 20, 0; 1.8, 1.9 s |
| Cut off | 0, 0; 0.66, 0.75 s | 22, 0 | 0, 0; 0.81, 1.0 s |
| Without councillors, before | 0, 0; 10.0, 0.72 s | 23, 21 | 19, 20; 1.8, 2 s |
| Without councillors | 0, 0; 1.6, 0.80 s | 21, 2 | 0, 3; 1.7, 2 s |

**The last row still misses the aim.** A busy gateway takes seconds to call itself timeless, and a get of a value that is newer than its last reading of the time waits there. Each repeat then has an even chance of coming back.

## A frozen gateway and etcd's Go client

Only the caller can notice, so [package failover](../client/failover/failover.go) gives that client four of gRPC's options. An unchanged client is not helped.

| | |
|---|---|
| gRPC's keep-alive | It allows no less than 10 s |
| A second process that closes a frozen gateway's sockets | It would pass a test with SIGSTOP, and be frozen too in a paused container or machine |
| A second copy of any slow call | Half of all calls would go on waiting for it, and overload would double the load |
| A pulse, and a deadline on each read | Chosen. gRPC's own health check opens the stream, and holds calls back from a new connection until its first reply |

The pulse is seven small frames a second for each connection. The larger price is an idempotency key on every write, which the shard keeps for a day, and which makes a compare-and-swap a transaction. That was not timed.

## Letting go

A gateway that is cut off [ends the calls](../internal/gateway/letgo.go) that have waited 250 ms, if their callers will repeat them: a get as refused, and a write as unknown.
A write with no idempotency key is still held, since it may yet succeed, and cannot be repeated. So is one from a caller who has not said that it repeats.
If the whole union is away for a second, a write that was under way behind nginx now ends as unknown, where it used to wait. New ones were refused already.

We first meant to end the whole call, and not its operation. But the late answer would then have written its trailers and taken room in a call that had ended.

## nginx

A get first gives each gateway 0.7 s, and only then waits. A get that is slow everywhere is so sent three times. Writes have no such pass: an abandoned copy would turn every refusal in an outage into "unknown".
`least_conn` keeps most new writes from a frozen gateway. It was not tried apart.

## An idle gateway without councillors

It heard servers once a second, and counted as alone after 0.6 s without any frame. So for part of each second it sent reads away. It now asks the servers once at 0.3 s, and if one answers, only their own silence makes it alone.
Asking at each such silence was rejected, as every idle gateway would triple its asking while the council is down.
The first version called itself timeless before any server had answered. So a gateway that was wholly cut off took gets for a moment after it had begun to refuse writes, which `TestToolsNginxGoesRoundAGatewayThatIsCutOff` caught. The trial above is from before that mend.
