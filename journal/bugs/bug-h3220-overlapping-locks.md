# H3220: overlapping locks kept others out for ever

> **Partly superseded** by [one-way-to-wait.md](../one-way-to-wait.md): rules 5 have no reservations, and do not have this bug. What follows is about rules 4.

**Found by** a simulated reader that we wrote for [K23](bug-k23-one-firm-slows-others.md).

**How it showed.** A client that could only read an account took a new lock on it every 80 ms, and finished none. A payment was refused after 10 s, where the threat model promised a delay of two. Credits kept a write out in the same way.

**Cause.** The leader's queue lets nothing overtake. But it must order a call that comes a second time, so that it cannot hide behind a lock that does not exist. A patient transaction then joined the shared lock, whatever the leader said.

**Fix.** A request that is told to wait leaves a [reservation](bug-h1502-a-wide-transaction-starves.md#the-fix) in the state. Nobody joins a lock if the leader says that another waits, and a reservation bears that out.
To go by the leader's word alone would let a rogue take all adds to a busy account one at a time, with no proof. It now can only while a rival call waits there.

Reservations opened a second way: a reader that always waits at all shards at once has every payment give way. So one that has given way [six times](bug-h3342-payments-deadlock-with-readers.md), and is 1.5 s old, waits all the same.
A transaction on over three shards does not, or rivals would deadlock. A rogue can still keep that out, which is part of K23.

**Cost.** Each patient step reads one more item, and one that must wait writes it. Rules 1 to 3 cannot change, so there the remedy is to revoke the client.

**Test.** `TestOverlappingLocksKeepNobodyOut`.
