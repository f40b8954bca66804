# Connections

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design.

## The problem

Every message crosses the transport, so its cost per frame is part of the number that matters. Its peers may be
hostile, and a thousand servers must fit on one machine for tests.

## Decisions

Only the chosen designs were built (9318ef9); the alternatives were rejected by reasoning.

- **One connection for each direction between servers.** Sharing one would halve the sockets, but needs a rule
  for when both ends dial at once. A server's new connection replaces its old one, and delivers only once the
  old one has stopped, so a redial can lose frames but not reorder them. Two processes that share a server's
  key therefore keep displacing each other.
- **The union and the lane are the ALPN name, and the key is the identity.** There is no greeting to parse or
  wait for, and a wrong union fails in the handshake. In TLS 1.3 the dialler finishes before its own key has
  been judged, so a connection that dies young counts as a failed dial for back-off.
- **Buffers above and beneath TLS, borrowed from pools.** Go's TLS makes a record for each write and a system
  call for each record. The upper buffer fills records; the lower sends up to 256 KiB of them at once. A test
  pins that 1,000 frames of 200 bytes take one write and 22 bytes of TLS per 16 KiB. A reader borrows a large
  buffer only after a read has filled TLS's own, so it rarely waits while holding one.
- **A stall is 5 s without progress,** not 5 s for a write, so that a slow link can carry a large frame. Small
  writes into a black hole never block, so on Linux `TCP_USER_TIMEOUT` covers those. A proxy that acknowledges
  bytes and discards them cannot be noticed at this layer; pings have to.
- **The oldest of 1,024 unauthenticated connections gives way.** Refusing the newest would let idle sockets lock
  members out.
- **Memory is bounded per member as well as per connection.** A client key may have 256 connections, and 64 MiB
  queued on each would be 16 GiB (arithmetic), so they share 256 MiB for queues and large half-read frames.

## Measurements

`go test ./internal/transport -run '^$' -bench . -cpu 2` at 64ab420, on a 32-core AMD EPYC virtual machine that had
other work running. Both ends are in one process, over loopback, and each burst waits for the last to arrive.

| burst | time per frame |
|---|---|
| 1 × 200 B | 41 µs |
| 256 × 200 B | 0.66 µs |
| 256 × 1 KiB | 2.1 µs |
| 4 × 1 MiB | 1.1 ms |

A lone frame takes about as long as 60 in a burst, so senders should hand over all they have for a peer at once.

An idle connection, both ends and the client's transport together, holds 49 KiB after carrying 1 KiB each way,
and 128 KiB after 100 KiB each way. I had expected the pools to make the two equal. The likely cause, not
profiled, is the input buffer inside Go's TLS, which grows with the records that it has read.

## Not tested

`TCP_USER_TIMEOUT` acts only when packets are really lost, which the loopback tests cannot arrange.
