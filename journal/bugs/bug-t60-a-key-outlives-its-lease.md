# T60: after a restore, a key outlived its lease

> **Current.** Mended.

**How it showed.** A lease's records lie in one shard and its keys in others, and a restore loses one shard's newest writes. A key was then left with a lease that would never delete it, and held its lock for ever. There are three ways:

- The leases' shard loses the grant.
- It keeps the grant, and loses the key's place in the lease's list.
- The key's shard loses the delete that ended the lease. The first report had missed this one.

| Option | Verdict |
|---|---|
| Check a leased key whenever a caller reads it | A waiter of another firm may be unable to read the lease or delete the key. A key that only has watchers would stay. |
| Keep a second record beside each key, in its shard | Each leased put would need twice the keys, and a transaction has room for 128. |
| Go through the changes since the base | The third way leaves no change, and a base can be older than `retention`. |
| **Read the shards once after each restore** | Chosen. It costs nothing until a restore, and needs no rule. |

**The mend.** Once a restore has taken effect, each gateway reads the restored shard, or all shards if that has its firm's leases. A key of its firm whose lease is gone is deleted, and one whose lease lives is put back on its list.
A signed restore may take effect much later or never, so the gateway goes by the shard's era. It notes what it has finished in its own directory. A record in the store would be shared by the firm's gateways, but would appear in the listings of firms that use no lease.

**What is left.** The reading takes one page at a time, with values, since only a value's salt names its lease. Its time grows with the store, and was not measured on a large one. A gateway that restarts meanwhile begins again.

**Tests.** `TestAKeyEndsThoughARestoreHasLostItsLease` used to delete the lease's records by hand, and now makes a real restore. `TestAfterARestoreAKeyEndsWithItsLeaseAndNoSooner` plants keys as the other two ways leave them.
