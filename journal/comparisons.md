# Comparing with etcd, and with no accountability

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: The gateway has since learnt to return the old value ([any-txn.md](superseded/any-txn.md)).

Measurements are from a 32-core AMD EPYC virtual machine (128 GiB, one virtual disk) that was busy with other work. They show
that the instruments work, and are not results.

## Accountability off is a constant

The comparison needs a server that signs and audits nothing, and the released program must have no way to become one.

| Way | Why not |
|---|---|
| A field in the configuration, set only by the lab | The released program, and the verifier, would hold a path that skips signatures |
| Wrapping the server, as the rogues do | A wrapper can drop feeds, but the hashing and signing are inside |
| A separate plain Raft store | It would compare two programs, and fall behind every improvement to this one |

None of those was built. `chain.Accountable` is a constant, false only under the build tag `unaccountable` (b665e70), and about
twenty places ask it. The compiler removes the other branch. `ledgerwatch-verify` does not compile with the tag.
`bench --accountability=off` builds the lab and the servers with it, as the clients' signing and receipts are part of the cost.

Gone are signatures, Merkle paths, chain hashes, checks of values against digests, feeds, marks, replay, challenges, receipts
and reports. Raft, quorum rounds for reads, syncs and TLS stay. So do three things that a store built without accountability
would lack, and which therefore **flatter the ratio**: reads and outputs are still logged and synced, state is still a Merkle
trie, and a client still hashes a value once to name it. In a profile of one such server under
`bench --accountability=off --rate 40000 --duration 9s --pprof` at 0505259, SHA-256 took 1.1% of the time, advancing the trie
1.4% and appending to the stream 1.4%. What syncing for reads costs was not separated. etcd is the check on that.

## One client for both

[`compare`](../compare) is a module of its own, so that etcd's server is no dependency of ours. It uses the schedule and the
checker of `bench` through etcd's gRPC API, on eight connections. That API does not say which revision a plain put replaced,
unless it also returns the old value, which the gateway refuses. So a put is checked only for coming after all that had been
seen, and for a revision of its own. A swap that loses also reads the key, so that its failure can be checked.

Where the two cannot be equal, etcd has the advantage: its members speak without TLS, a lost swap is one operation for it and two
for a gateway, and the union is charged for its eight gateways. `-leader-only` also spares etcd the forwarding from followers.
The client keeps at most 2,048 calls under way on a connection, for both, and the others wait in line on its clock.
Both are charged until three seconds after the last answer, which covers the audit.

## The generator's own cost

With `bench --rate 40000 --duration 8s --cpuprofile FILE` at 03ef0a1, drawing, making, checking and counting took 3.9 µs an
operation, of the 67 µs that the process used. The rest is the client: signatures, sockets and the scheduler. With 24 servers,
giving the process 8 processors and not 32 took it from 98 and 99 µs to 80 and 86, hence `--client-procs`.
