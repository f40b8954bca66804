# Receipts and confirmation for every caller

> **Partly superseded** by [third-design.md](third-design.md): the archive of receipts stands, and confirmation has gone.

**The problem.** Only HTTP and the Go client gave receipts, and only the Go client could wait for confirmation. Most programs use etcd's API, and keep nothing that it returns. All of this is c320621.

**Confirming one result.** The client's `Confirm` waits for every receipt so far. In a gateway that would tie each caller to all 2,000 shards: one replica down anywhere, and nothing is ever confirmed. A result now points to its own
entry in the client's list of unconfirmed receipts, and `ConfirmResults` looks at that. A call that does not ask pays for one pointer.

A Txn may have read the key, and lost a few writes, before the one that counts. All are confirmed. On two branches of a fork one revision can have two values, and a write that conflicted on one can apply on the other.

A write that is not confirmed in time is *unknown*, and not a new outcome. That is true of it, as a fork may yet undo it, and callers already know not to send such a write again.

**Keeping them.** The receipt is synced before the caller is answered. Writing it afterwards would be free, but a crash would then lose the receipts of just those writes that a firm had last acted on. Only a gateway with
`--keep-receipts` pays, and writes that end together share a sync. In two runs of 20 s at 2,000 operations a second, on three shared cores, a write's median went from 11.7 and 12.7 ms to 12.6 and 16.6, and its p99 from 23 and 27 to 30 and 37.
A receipt took 1.07 KB of Pebble's log, for which it reserves about 250 MB besides.

They are in Pebble, by day and then by the key's hash, so that a day expires with one deletion and today's rows are never merged with older ones. The receipts themselves stay in Pebble's blob files. Our first version opened
Pebble inside package `gateway`, and a test refused that, as the gateway's package must link no storage engine. The command now opens the archive and hands it over.
