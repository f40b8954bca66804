# H1286 and H1287: two collapses with 240 servers on full machines

> **Current.** Both showed in the first long run of [full-shape.md](../full-shape.md). H1286 has since been [reproduced and mended](../refusing-at-once.md), and did not show in ten more minutes at that shape. The cause of H1287 that the simulator shows is mended, and the run with 240 servers was not repeated. No answer was wrong.

**H1286: a gateway that falls behind.** Forty-five seconds into the run, one gateway of eight began to refuse calls. Half a minute later it answered about 1%, and its calls ran out of time before they were sent. It recovered by itself after 100 s in all.
The other seven were well, so the servers were. One gateway did the same in an earlier run.

We have no profile of that moment. In the first run, the one goroutine of an overloaded gateway's client was 85% busy. A tenth of that went on walking the calls that waited, and its connections dropped out of sweeps, so that signatures were checked singly.
Both grow with the backlog, and are our guess at why it does not just refuse the excess.

**H1287: a firm's return.** After five minutes away, at 127,000 calls a second or more, 30 servers had 750 shards to catch up. After 55 s nearly all were still filling, other shards were changing epoch, and 7% of the calls had failed.
The union was already short of room without that firm, and refused 0.9%. The refusals that were logged lay in a quarter of the shards, which suggests a few slow machines.
Catching up is paced by a fixed rate and by the returning server's own time, and not by what its sources have to spare. Giving way to them [was tried, and did not help](../steps-of-a-change.md).

The death itself held calls up for 4.5 s or more, against 0.9 and 1.8 s in shorter runs. We do not know why.

**A lighter load does not avoid H1287.** In [the last check](../full-shape.md#the-last-check), at 85,000 calls a second, 0.3% of the calls failed while the firm was away, and 0.9% while it caught up. None failed before or after.
The machines were nearly as busy as at 190,000, and the host of one withheld up to a quarter of its time. So a return on machines that really have room is still unmeasured.

**On the simulated clock,** a slow return shows with one shard, a write a second, and queues that make a round trip 1.2 s. Whether the 240 servers were slow for the same reasons is not known.
With [two causes of H2110](bug-h2110-returning-server-rereads-receipts.md) mended, the server is home 102 s after five minutes away. It fetches the ledger from one kept receipt to the next, in two round trips each.

**Mend.** A source now gives up to 16 receipts at once, and one fetch passes as many of them as fill an answer. The copy keeps them all, and the weight of the last stretch sizes the next, which meets both objections below.
A source of an earlier release gives one receipt, as before. `TestAServerIsSoonBackFromALongAbsenceThroughQueues` fails without it.

**Cost.** If values suddenly grow, one stretch may be too heavy to hold. It is then fetched again, a receipt at a time.

**Tried, and not kept.** Asking for a receipt at least 64 entries ahead made that 35 s. But by arithmetic a shard under that load has more entries than that between two receipts anyway.
And with large values such a stretch can exceed what a fetch may hold, and the copy would lack most receipts of its absence, from which proofs begin.
