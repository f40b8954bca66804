# The gateway

> **Partly superseded** by [any-txn.md](superseded/any-txn.md): `prev_kv` and every Txn on one key now work, and Node's callers get another code for an unknown outcome.

## The problem

Applications written for etcd must work unchanged, on a store that has no transactions, and must never apply a
payment twice because of how the gateway worded a failure.

## Decisions

Apart from the wrong guess below, only the chosen designs were built; the alternatives were rejected by reasoning.

- **A `Txn` is a conditional write, then a get, and starts over if the get shows that the comparison now holds.**
  Code that takes a lock reads the holder from the failed branch without checking that there is one, since in etcd
  there always is. A conflicting write changes nothing, so the whole `Txn` can be said to happen at the get. The
  alternative, returning the value with every conflict, would change the reference replica and make every
  conflict carry a value that most callers do not want.
- **An unknown outcome is `Unknown` or 504; a refusal is `Unavailable` or 503.** A repeated call is a new signed
  write, so the code that proxies repeat on is kept for what certainly had no effect. Any error that the client
  does not call a refusal counts as unknown.
- **A write to a shard that seems to have no quorum is preceded by a read.** The client counts a write as in doubt
  once it has handed it to a connection, so with no server running at all a put got 504
  (`TestAWriteThatReachedNobodyIsRefused`). A read costs nothing if it fails, and the write is then refused
  unsent. Refusing on the polled status alone would have turned writes away for a second or so after every
  start and every healed partition.
- **The gateway gives up slightly before its caller does.** Otherwise the caller's own deadline fires first, and
  every refusal looks like an unknown outcome.
- **`prev_kv` is refused.** A write's reply holds the previous revision but not the previous value. Reading first
  would turn each such put into a compare-and-swap loop, which can starve on a busy key.
- **Keys bypass the HTTP router**, which redirects `a//b` and `a/../b` to other keys. A query string on a key, and
  a condition that is not understood, are errors: ignoring either would write somewhere the caller did not mean.
- **Without TLS, only loopback addresses and loopback `Host` names.** Listening on loopback alone is not enough,
  since a web page can point its own name at 127.0.0.1. The etcd door needs no such check, as browsers do not
  speak HTTP/2 without TLS.

## A wrong guess

The first version gave `DeadlineExceeded` for an unknown outcome. gRPC's documentation describes that code in just
those terms, and etcd's test for whether a write may be repeated (`isSafeRetryMutableRPC`, client 3.7.4) rejects it.
But the interceptor around that test repeats any call that ends in `DeadlineExceeded` or `Canceled` while the caller's
own context is alive. `TestAWriteInDoubtIsNeverCalledRefused` stops a leader's followers and puts once: the key
ended at version 2, and the caller was told, by the last of the repeats, that its put had been refused.
