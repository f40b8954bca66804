# W57: an import's late put brought back a deleted key

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: An import creates a key on a condition that cannot come true twice.

**How it showed.** In an attack on [W54](bug-w54-import-writes-a-record-twice.md). An import's put was held up, and that import ended. Another gateway's import wrote the key, and a user deleted it. The first put then arrived, and the key was back.

**Cause.** The import looked at the key's history, but its put asked only that the key be absent. That was true again.

**Fix** (`replica/request.go`). No importer can call back a write, so the rules have a new condition, `StillAbsent`: the key's last write is the delete at a given revision, or there is none. Replicas, and witnesses that
look up a receipt, judge it by one function. The etcd API never sends it.

**Tests.** `TestImportsOfKeysThatComeAndGo`, for a new key and a deleted one, and `TestLookupJudgesAConditionOnADelete`.

**Cost.** The rules have changed: an expected revision from 2⁶¹ up to 2⁶², which no key reaches, now has this meaning. Such a write is eight bytes longer.

**Attacked since.** A Txn that compares with such a revision fails, as in etcd (`TestEtcdClient`). The simulator sends the condition amid its faults with `--still-absent` (`TestPromisesHoldForKeysThatMustStillBeAbsent`).
