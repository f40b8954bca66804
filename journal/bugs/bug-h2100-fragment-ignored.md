# H2100: one large revision stopped a watch for good

> **Current.** Fixed. What is left has no fix.

**Found by** an independent, model-run test of other stores' public reports.

**How it showed.** A transaction's events came as one message of 5 MB, which the caller's library refused, at each resumption too.

**Cause.** The option `fragment` was ignored.

**Fix.** It is honoured.

**Limit.** Node's and Python's `etcd3` do not ask for fragments, and need a higher limit on messages, as on etcd. To split a revision unasked would let them resume after half of it. The limit is the caller's own, and it does not tell the gateway. Node reports it at each `disconnected`, and Python to the watch.

**Test.** `TestALargeRevisionComesInFragments`.
