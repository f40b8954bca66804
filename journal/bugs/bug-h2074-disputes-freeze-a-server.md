# H2074: a firm with no seat stopped a shard by disputing its own claim

> **Current.** Fixed.

**Found by** an independent, model-run test of accountability, at 13fd760d.

**How it showed.** A firm padded a ledger with 2,100 heavy entries, signed a true claim that named the checkpoint before them, and disputed it twice a second. Every put timed out for the 75 s of the test.

**Cause.** Each dispute read those entries twice and replayed them, in one piece, on the server's goroutine. Only their number was bounded, and a piece of work was charged 500 ms at most.

**Fix.** This holds for all of a witness's tasks:

- A replay reads its entries once, and stops at the 16 MiB that evidence can hold.
- A task is a coroutine, which pauses between entries once it has run for 5 ms. So all of its time is charged.
- Firms take turns slice by slice, however many members each has.

**Not chosen.** Dropping the claims of servers with no seat, or remembering true ones, mends only this case: a member can sign new claims without end. Replaying on a worker would need a store that two goroutines can read.

**Costs.** A firm can still take its turns in a fifth of the server's time. A false claim that names a checkpoint over 16 MiB back was left unproven, until [K11](bug-k11-claim-on-an-invented-ledger.md).

**Tests.** `TestADisputeOverALongLedgerDoesNotHoldTheServerUp`, `TestALongTaskLeavesTimeForTheServerAndForOtherFirms`, `TestNoMoreOfALedgerIsReadThanEvidenceCanHold`.
