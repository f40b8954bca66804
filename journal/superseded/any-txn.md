# Every Txn on one key, from one condition

> **Superseded** by [coordinator.md](../coordinator.md): shards now run transactions, and only a comparison of a value still reads first.

**The problem.** A shard knows one condition: that a key is at a given revision. So the gateway took one shape of Txn. Comparing a value or a version, `prev_kv` and etcd's own
`concurrency.STM` all failed. STM fails even on one key, as it reads through a Txn with no comparison, and commits with two.

**The options.**

1. Teach the reference more conditions, and have a write's reply name the old record. Every Txn then takes one round trip, and never loses a race. But the table of sessions must remember more of each
   result, the old value has to outlive the write, an order on values cannot be judged from digests, and all of it is code that convicts. Not built.
2. Read, judge in the gateway, and write on the condition of the revision that was read (c320621). A key's revisions never repeat, and one absence is like another, so the write happens in exactly the state that was judged.

We chose the second. It covers every comparison and both branches, and changes nothing that a verifier links. A Txn that can succeed at one revision only, STM's commit among them, still goes without the read.

**What it costs.** Two round trips, and a race. n callers of one key would take n² operations, so they take turns within a gateway. Between gateways, or against plain writes, a caller can lose until its time is up. It is then
refused with no effect: the gateway stops while there is still time for a write to be answered, so as not to leave one in doubt. Passing the last write's result on to the next in turn would save the read, but that gateway would then win every race.

Calls that use none of this cost the same: at 3,000 a second on three shared cores, gateways took 195, 197 and 203 µs an operation before, and 194, 167 and 200 after (`compare -systems ledgerwatch -servers 4 -shards 8 -rate 3000`, 30 s each).

A test has etcd and a gateway answer the same 400 random Txns. They agreed from the first run.

## What other clients did

Two things that no test with Go's client could show:

- **npm's `etcd3` repeats a call on `Unknown`**, up to three times. We had chosen that code because nobody repeats it. So a write in doubt could apply four times. Node's callers now get `FailedPrecondition`. The library
  still repeats when a connection breaks, which only its own options can stop.
- **It takes any end of a watch's stream for a broken connection**, and tries for ever. It needs a reply that cancels the watch. Python's client ignores such a reply, and needs an error. So we first sent both, to everybody, and
  Go's client deadlocked: it was still closing the watch when the stream failed. Now only Node gets both.

Both go by the `user-agent` header, which we would rather not read. Python's client keeps a watch stream open with nothing to say, which would have held up a gateway's stop, so those are ended first.

`member list` gives only the gateway, under the name that the caller used. Clients dial whatever is listed, and can use neither servers nor other firms' gateways.
