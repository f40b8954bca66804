# Small things that stopped a gateway

> **Current.**

Independent, model-run tests of 63a61d31 found that a name server, a log's reader or two lost links could stop a gateway, and that a second gateway was no help.
The aim: when one gateway of two is cut off, killed, stalled or restarted, no get fails after the first second, nor any write that may be repeated.

## One time limit for several steps

The look-up, the connection and the handshake shared 4 s. The resolver tries its second server after 5 s, so a restarted gateway made no write in 61 s. It now writes after 5 s.
A longer shared limit would only move the fault to three name servers, or to a name with several addresses. So each step has its own (`transport/dial.go`).
A name's last addresses are kept, and used if a look-up takes over 100 ms: whoever answers must hold the key, so an old one is safe.

## Local I/O

With a full log pipe, 0 of 32 puts were answered; now 32 are. Reading the code showed five more of the kind: the routes file (read on the way of a frame),
the TLS files (at each handshake), evidence (synced on the client's goroutine), kept receipts (with no deadline), and stopping. A system call that hangs cannot be interrupted, so package `stall` leaves it on another goroutine.

- A log that never waits would lose the line before a fatal exit. So an error waits 250 ms, once for each hang.
- A write whose receipt is not kept by its deadline is "unknown". After a second of that, the gateway is unhealthy and sends writes elsewhere.
- A server whose own disk hangs was replaced already. Its log and routes use the same code as a gateway's.

## A gateway that is cut off

It held each call for 10 s, which is right when it is the only one: a restart of the whole union then fails no call. The gateway cannot tell that from being cut off. So it refuses at once only those callers that will try another.
It counts as cut off after 600 ms without any frame (six polls of the time), or 2.5 s without a server's, or for writes without the time. Behind nginx, 20 of 40 gets failed before, and none does now.

nginx repeats every 503 and 504 at the next gateway, and now POSTs too, since it gives each an idempotency key. That also covers a gateway that has lost only some shards, after its 10 s.
The price: in an outage of a shard a call waits at both gateways, and when all servers are down it is refused at once. `max_fails=1` was rejected, as two refusals under overload would leave nginx no gateway.

etcd's Go client repeats a get on `Unavailable`, but a write only if the message is exactly "there is no connection available". So that is the answer, to that client alone.
Closing the etcd door was rejected: the health check lives there, and gRPC waits up to two minutes to dial again. The client makes 100 tries, 25 ms apart, so each refusal is delayed by a hundredth of `--timeout`, and a client with one address still waits about that long.
A call with a short deadline gets the true reason at its last try. One with none gets only those words, unless the gateway has never served.

**Not reached.** A gateway that is frozen can refuse nothing. nginx gives up on it after 2 s for a new connection and 15 s for a kept one, and then repeats the call, so that is late but does not fail.
etcd's Go client waits for the call's deadline, or for its own keep-alive, which gRPC does not allow below 10 s. Nothing in the gateway can change that.

## Listings over lost links

Calls could go by way of any member, but claims were asked only directly. A member now passes the ask on, and the sealed claims back: the watch that heard 0 of 100 changes hears all.
A tunnel in the transport would have served every kind of frame. It was rejected because it goes round a firewall's rules, and the simulator would not run it.

The member between may be a rogue, so nothing unsigned counts: neither a decline nor how far the shard is settled. A listing of an expired revision is therefore refused after its time, and not called compacted, while two links are lost.
Nor can the client hear from two members that its fresh revision lies below a shard that is ahead, and the member between could drop the ask's `Fresh` flag. So it reads that shard's clock itself, once, and chooses again if it must.

## A councillor that was counted, and could not vote

The test showed in 2 runs of 4. CometBFT logs a failed sync of its write-ahead log before a proposal with no error attached, and proposes anyway. The signer then recorded a size that included the torn tail.
At the next start that looked like damage, so it gave up the height, and a bare quorum could never leave it. It now signs nothing after that message, and exits. This cause was found by reading the library, and is tested at the signer.

After real damage it must still abstain. It then says so and is not counted, and the others decide an empty block within seconds, which releases it. With a bare quorum they cannot, until another returns.
One that has answered without the time for 5 s is left out of `status` too. Servers still count its vote, or a lack of time would also stop the replacing of members.

## What had been seen once

| Seen | Verdict |
|---|---|
| A hung proxy left a gateway dead for 70 s | Mended. The accepting end of each connection beats every 3 s, and the dialler gives up after three are missed. Pings from the dialler were rejected: they would wait behind its frames, and end connections under overload |
| A watch ignores `grpc-timeout` | Mended. The stream ends as `DeadlineExceeded` |
| REFUSED_STREAM after part of a reply | Mended. That code promises that nothing was done. It is now INTERNAL_ERROR, on which etcd's Go client resumes a watch too |
| A councillor's `table` grew from 0.6 to 3.7 MB | Refuted as a leak. Servers' seals are overwritten each second, and the store frees a file of 4 MiB only once it is full. With the same options, overwriting four rows levelled off at 20 MiB on disk, from 32 to 85 MiB written |
| A server cut off from the councillors, and another's crash, failed calls until both ended | With five firms, writes go on in all 12 placements tried. With four they stop, and that stays: a write needs three servers that have the time, which only councillors give. The end of either fault is enough |
