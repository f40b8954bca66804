# A shard goes by the middle clock

> **Superseded** by [the-unions-time.md](the-unions-time.md): two wrong clocks of a shard still reordered writes.

A revision is a time, and a shard went by the earliest of its members' clocks. So one slow clock gave writes lower revisions than earlier ones elsewhere.
[STM and watches](../bugs/bug-k4-stm-beside-a-slow-clock.md) missed 40 of 40 writes beside a clock that was 300 ms slow, and [adds](../bugs/bug-w2202-adds-out-of-real-order.md) lost their order in one pair of 200 beside one of 50 ms.

| Option | Why not |
|---|---|
| A leader holds each write until the slow clock has caught up | Every write waits by the lag. At 300 ms clients take that for overload, and a rogue can feign it |
| A gateway carries its highest revision along | It orders only its own callers |
| A proposal rises to the client's own time | One fast gateway then does the same harm |
| Adds wait until earlier ones are decided everywhere | It needs no clock, but payments on a busy account would take turns |
| The middle clock, with no bound | A rogue beside one fast clock could take the shard into the future for good |

These were weighed on paper. We chose the middle clock, at most a second past the earliest. A follower takes such a time if the other two bear it out, so a rogue leader alone gains nothing.
No call waits, and the rules do not change, since an entry's time is only a number. A leader does it once both followers speak protocol 7.

**Cost.** A slow member may wait up to a second longer to close an epoch, if it does not know the others' clocks.

**Limit.** Two slow clocks of one shard still backdate it, and so does one that is over a second slow until it is replaced. No rule can order calls on two shards that exchange nothing, whatever their clocks.
