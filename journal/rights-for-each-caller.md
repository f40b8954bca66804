# Rights for each caller

> **Current.**

## The problem

Whoever reached a gateway acted as its firm. In an independent, model-run trial at 63a61d31, the certificate `CN=reporting` deleted an account, and no log named it.

## Where the policy is checked

- **At the operations that the gateway sends.** There are few such places, but the gateway makes reads of its own: a probe before a write, the get behind a swap, the reads of an import. A caller that may only write would have failed just when a shard was slow.
- **A client key for each program,** so that the shards check. That needs six firms' signatures for each new program, and tells rivals how a firm is organised.
- **At the request, as the caller sent it.** Chosen. Its risk is a route that is forgotten, so a route or a kind of request that the gateway's table lacks is denied, and a test walks every route.

The file is read each second, and not at each connection as the certificates are, since a right must end for connections that are open.

## The access log

The gateway's own log drops lines when its reader stalls, which suits a log for operators. Here a dropped line is a write with no name.
Syncing each line before the answer would add a sync to every write. So lines wait in memory, and a full buffer refuses writes. A crash can lose 20 ms of lines; the key's history still names the gateway.

Both are off by default. Without them a call pays a few comparisons with nil. When on, the policy costs 0.3 µs a call, and the log 5 µs a write ([cheaper-doors.md](cheaper-doors.md)).
