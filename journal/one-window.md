# One window for clients and leaders

> **Current.**

## The problem

`blackbox` broke promise 38 ([H920](bugs/bug-h920-a-flood-costs-other-firms.md)). Firms took turns only at a server's door, where nothing waited: a batch has room for 2,048 calls, and the
next follows at once. Behind that a leader had one queue and put all of it in entries. So the real queue was at the followers, and a firm's share was whatever its clients kept in flight.
A client had a window for each shard, which shrank by a third at any slow answer, whoever had made the queue. With 2,000 shards those windows bounded next to nothing.

## The rule

Have no more under way than is answered in a target time, and a few calls besides ([window.go](../internal/window/window.go)). It knows nothing of what a call costs.
A leader uses it for each shard with 120 ms, and firms take turns at the room. A client uses it with 250 ms, so that a flood has calls waiting at the leader for its turn.

A client's window is for a line-up. One for each leader was rejected by argument: a dead follower's shards would fill it. So was one for a whole server at the leader, which one slow follower could close.

## What failed

Local figures are single runs on a machine with much other work, where the same build varies by half.

| Tried | What happened | Instead |
|---|---|---|
| 32 spare calls for each shard at the leader | The busiest shard got no more than a cold one. Its calls took 6 s, and 28 timed out. 14,232 a second were served | 32 for each firm that waits: none timed out, 16,632 |
| Counting only the calls ahead of each answer | The first call of a burst has none, and closed the window: 10,075 a second | Also what was answered meanwhile: 12,332 |
| A target of 250 ms plus twice the quickest answer | In a model, a flood that began 20 ms late took 97% of a shared queue | The same target for all on a short way, and √n more spare |
| Letting a lightly used window relearn its quickest answer | It took others' queues for a long way. `surge` ended with 26,000 calls still to be answered, and nearly aborted | Deleted: 3,000 |
| Holding every client to its windows | Beside a flood by its own firms, a light client had 383 of 24,000 calls refused | Up to 64 calls are never held: none |

## Figures

**Sixteen servers, 64 shards, two cores,** with the generator on two others, once: `ledgerwatch-lab bench --dir DIR --shifting --keys 5000 --rate 36000 --duration 60s`.
Offered 12,000 a second just before, they had served 4,994. They now served 8,347, and refused all the rest, 99% within 1.1 s. None timed out. No epoch changed, and nobody complained or was suspected.
A second load of 300 a second lost no call. Its slowest call of each second took 1 to 3.5 s, and under 0.3 s from the second after the end.

**24 servers, 2,000 shards** and the generator on one quiet 32-core machine, offered 300,000 a second for 5 s and then 750,000 for 15 s, with `--timeout 5s`. Three runs each, alternately.
This was the first version, with only the first row above mended, and before direct reads.

| | Served of 300,000 | Of 750,000 | Failed but not refused, of 11 million | Refusals' p99, s |
|---|---|---|---|---|
| 68b1216f | 118,557; 242,690; 227,041 | 159,835; 215,525; 221,559 | 5.4 to 6.2 million | 3.5 to 4.4 |
| bbd950a9 | 194,602; 198,247; 228,061 | 152,471; 140,301; 193,012 | 0.19 to 0.35 million | 1.2 to 1.4 |

No epoch changed in any run. The fourth column includes what the generator dropped itself, which it did not yet count apart.
**That version served less than the old code, and 71 to 85% of its own capacity, where the aim is 80%.** A call cost the servers 93 to 119 µs, against 78 in the old code's good runs.
It seems that batches are smaller, and that the hot shards' cheap calls are refused first. The later versions have not been run at this size, nor any for 60 s.

## Still weak

- On starved processors answers take seconds, and the first refusals come after a second or more.
- A leader orders each copy of a call. Copies were 1 to 3% of the calls in `bench`, and up to a quarter or more in `surge` before a probe's patience grew with the latency. Recognising them was not built.
- A client that starts during an overload takes the queue for a long way. It can then get most of its own firm's turn.
- A way that becomes slower than the target for good is taken for an overload, until the line-up changes or the client restarts.
- Supplying a fill still runs on the server's goroutine, where one firm's servers get at most half of the time.
