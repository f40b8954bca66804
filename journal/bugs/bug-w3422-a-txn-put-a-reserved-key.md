# W3422: an etcd Txn could put a key that listings hide

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A Txn with an idempotency key, one comparison, one put and a read at a revision wrote a key that is reserved for imports.

**Cause.** A client took any conditional write with its own body for an import's. A gateway gives such a Txn one too.

**Fix.** The body must be the key itself, as an import's is. A Txn's encoding is longer than its key.

**Test.** `TestATxnThatReadsThePastPutsNoReservedKey`.
