# After an overload, an idle gateway refused every call

> **Current.** Mended.

**Found by** an independent, model-run test, with the script `gateway-refuses-all-after-an-overload`.

**How it showed.** A gateway was flooded while it was short of processor time, and then both ended. For as long as 20 calls a second kept coming, it refused them all. Two seconds with no call healed it. That took time-outs of 3 or 5 s, and not of 10.

**Cause.** In an overload the entrance refuses a call whose time-out is under twice the latency. Only an answer lowers the latency, which had reached 3 s. Only a call that is taken ends the overload. So neither changed again.

**Mend.** Nothing is refused for load while nothing waits. So a call is taken whenever the queue is empty, and its answer corrects every estimate.

The client's other refusals for load were read for the same mistake. A shard's backlog and the transactions' gate refuse only behind a call that waits, and the gate always lets eight attempts through.

**Cost.** None was measured. In an overload, a call that is short of time is now taken if it finds the queue empty.

**Test.** `TestAnEntranceOpensAgainThoughTheLatencyIsStale` refused 5,000 calls of 5,000 without the mend.
