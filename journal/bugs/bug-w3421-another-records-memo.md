# W3421: a repeat took another record's memo for its own

> **Current.** Fixed. The fix of [L3362](bug-l3362-an-old-gateways-chain.md) caused it.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** In a union that had switched to rules 4, an etcd Txn compared a value, read at a revision, and applied. Its idempotency key was then used for a put of the compared key. The Txn's repeat heard "no effect".

**Cause.** Any memo at the lowest compared key was taken for that of an older gateway, so the repeat never looked for its own.

**Fix.** It looks for its own before it says that the key is in use.

**Cost.** Up to two more round trips in that case.

**Test.** `TestARepeatThatReadsThePastIgnoresAnotherRecordsMemo`.
