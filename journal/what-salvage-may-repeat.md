# Salvage repeats a write only if nothing newer is known of its key

> **Current.**

## The problem

`salvage apply` judged "unchanged" by the key's record. Four bugs in a row had one cause: something newer than the lost write had left no version.
It was [a newer file with nothing to write](bugs/bug-second-salvage-undoes-a-delete.md), [a transaction](bugs/bug-second-salvage-undoes-a-transaction.md) or [a doubtful write](bugs/bug-doubtful-mark-blocks-a-salvage.md) that was left to a person, or [a client's delete that found nothing](bugs/bug-salvage-undoes-a-delete-that-found-nothing.md).

The rule is now: whatever decides about a key without writing it leaves the number of an entry, and a run writes only if its own knowledge reaches that.

## Other runs

Every verdict that needs a person leaves a mark, with the entry of the key's newest lost write. An earlier idea compared that with the write that is to be repeated, and was rejected: if the doubtful write was refused, an earlier one is right.
The mark is instead compared with *how far the run's files reach*. A file that has run the doubtful request passes, whichever write it shows to be the newest. One that ends sooner does not.

## Clients' deletes

| Option | Result |
|---|---|
| Leave every lost insert to a person | Safe, but most salvaged writes are inserts. It is what a recovery under rules 5 now gets. The person can answer for all keys at once, with `--none-deleted` |
| Search the new era's ledger | It is kept only for `retention`, and a late disk can come after days |
| The client writes a mark after such a delete | Not built. It needs no rules, but is not atomic with the delete, fails at a quota, and stores 1 KiB for ever each time |
| The delete leaves a tombstone | Not built. Watches and histories would show a delete of nothing, and a client that may only create could no longer make the key |
| The shard keeps a trace that only a new condition reads | Chosen: `reference/traces.go` |

A trace holds an entry's number, since a new era's clock may start below the time of its `recover`. Traces from before the lost write therefore do not count, however many restores a shard has had.
A delete of a range is traced by its fence, under the prefix that its keys share. The gateway used to raise none for an empty range, and now does if one of its shards has been recovered.

**Cost.** Nothing on a shard that was never recovered. On one that was, one more item of the state for such a delete, of at most 131,072 in all, and a fence for an empty range. A repeated insert reads up to 66 items.
Keys share traces. After 1,000 such deletes on a shard, 1.5% of its lost inserts go to a person needlessly, by arithmetic. The trusted code grew by about 35 lines.

`clear` and `revert` delete only keys that they list, so they [ask for a fence first](bugs/bug-salvage-undoes-a-clear.md).

**What it does not cover.** A later restore can lose a trace, but [a salvage file that has the delete](bugs/bug-salvage-undoes-a-lost-vain-delete.md) makes up for it.
