# Some kinds of call still stayed on a gateway that was cut off

> **Current.**

Found by an independent, model-run test: `batches-under-way-stay-on-a-cut-gateway`.

So was `range-txn-fails-on-a-cut-gateway`.

**How it showed.** Behind nginx, batches that were under way at a cut waited 10 s, and some then got 200 with "unknown". Listings, snapshots, histories and transactions that only read waited too.
With package `failover`, a Txn with a comparison and a range failed at its deadline.

**Cause.** Each kind of call had to ask to be let go, and three mends had each added some kinds.

**Mend.** One rule, in `internal/gateway/letgo.go`. Each door says once whether the caller will try another gateway. Such a call is let go until it makes a write that is not safe to repeat.
That covers both ways of waiting, for an operation and under a context, so a read that a handler adds later is covered too. A Txn with a lease now leaves as well, until its commit is sent.
A batch with a payment left open gets 504 from such a gateway, so that nginx asks the next. A watch behind nginx ends only if the gateway hears no server.

Package `failover` also called a write with a lease "unknown" if its first copy had met a failing gateway. No gateway takes such a write with an idempotency key, so it is now sent afresh.

**Options.** Ending the whole call from outside would need no context. But its handler would go on, and claim memory for a call that has given its own back.

**Cost.** A place in a list for each get behind nginx. A page of a listing no longer takes a goroutine.

**Tests.** `TestEveryCallOfAProxyLeavesAGatewayThatIsCutOff`, `TestEveryCallOfEtcdsGoClientLeavesAGatewayThatIsCutOff`.
