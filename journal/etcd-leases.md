# etcd's leases, locks and elections

> **Current.**

`etcdctl lock` and `concurrency.NewSession` were `Unimplemented`, so no firm could elect one active worker. `del --prefix` was too.

## Options

None but the last was built, so they have reasons and no numbers.

| Question | Options | Choice |
|---|---|---|
| Where does a lease live? | In the reference, ended by a shard's age. Or as records that gateways keep | Records. A lease's keys lie on many shards, so ending it is a transaction either way, and somebody must sign that |
| How does a get learn a key's lease? | A field in the record, which changes every format. A second read, which doubles the cost of all gets. A header in the value, which HTTP and exports would show. Or the salt | The salt. It travels with each value already, and a plain put replaces it, which parts the key from its lease as in etcd. The price is a weaker salt for leased values, and no `lease` under `keys_only`. A value from before has the mark by chance once in 2⁴⁰, and then only shows a lease that does not exist |
| When does it end? | At a time in the record. Or when a gateway's own timer has run for the term since it saw the renewal | The timer. The union's time can leap, and a timer that starts late can only lengthen a lease |
| How do gateways see renewals? | All shards, or one for each firm | One, by a tag. A watch of every shard from every gateway would cost more than the renewals |
| How does a range delete miss nothing? | Locks on ranges in every shard. Or a listing at the commit's revision, and a second delete | The second. It is not atomic for a key created meanwhile. Comparisons of ranges cannot be mended afterwards, so they are refused |

The one change of rules is that only a firm may write under its own `ledgerwatch:leases/FIRM/`. Otherwise a rival could shorten a term.

A put with a lease always has a second shard, if need be by a get of an absent key, so it commits above its members' stamps.

## What went wrong

- A holder that puts with its lease in a loop could undo every attempt to end it. So a lease is closed after the first failed attempt.
- Against etcd 3.4.23, random programs differed once, after 441 calls: in which of two errors a Txn reports.
