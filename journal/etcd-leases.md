# etcd's leases, locks and elections

> **Partly superseded** by [fences.md](fences.md): a delete of a range is now atomic.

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

## Figures

One Go client held 10,000 leases with a key each, through one gateway of four firms with 64 shards. All ran on three cores that other work shared, so these are rough, and each is one run.
Cores are those of all servers, councillors and gateways, less the 0.2 that they use when idle.

| Term | Renewal | Renewals a second | Cores | Leases lost |
|---|---|--:|--:|--:|
| 60 s | A get and a write for each request | 500 | 0.26 | 0 |
| 10 s | The same | 500 to 600 | Up to 2 | 9,297 |
| 10 s | One write for all that wait, with no get | 2,800 | 0.70 to 0.78 | 0 |

The peak takes about 18 cores, so the last row would be 4% of it. That is a division, and not a measurement: leases were not run beside the peak.
When the client of the first row stopped, all keys were gone within 67 s. `ledgerwatch clear` deleted 50,000 keys there in 26 s, which is slow.

## What went wrong

- A holder that puts with its lease in a loop could undo every attempt to end it. So a lease is closed after the first failed attempt.
- Against etcd 3.4.23, random programs differed once, after 441 calls: in which of two errors a Txn reports.
- Go's client repeats an unanswered renewal twice a second. Each copy cost a get and a write, and conflicted with the others, so a gateway that fell behind lost nearly all its leases. The two changes of the last row were measured only together.
