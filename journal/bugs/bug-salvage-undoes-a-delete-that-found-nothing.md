# `salvage apply` undoes a delete that found nothing

> **Current.** Open.

**Found by** reading, while [a like bug](bug-second-salvage-undoes-a-delete.md) was mended. It has no script.

**How it shows.** A restore loses the put that made an order. A client cancels the order, and is told that it is absent. `salvage apply` then repeats the put.

**Cause.** A delete that finds nothing leaves no version, so the key looks untouched since the base.

| Weighed, and not built | Why not |
|---|---|
| Leave every lost insert to a person | Most salvaged writes are inserts |
| Search the new era's ledger for such deletes | It is kept only for `retention`, and a late disk can come after days |
| Have such a delete leave a tombstone on a restored shard | This would mend it. It changes results, so it needs new rules, and anyone could then store keys by deleting them |

**Test.** `TestSalvageUndoesNoDeleteThatFoundNothing` is marked.
