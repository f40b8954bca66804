# Renewals that leave no version

> **Current.** Rules 6.

**The problem.** A renewal was a put of the lease's term, which the firm's gateways saw by a watch. Each version counts 1 KiB for the whole `history`.
By arithmetic, one idle lock of 10 s used 27 MiB of quota a day, and 10,000 leases 10 GiB an hour. [At the quota](bugs/bug-renewals-use-up-the-quota.md), every lease was lost.

## Options

Only the last was built, so the others have reasons and no measurements.

| Option | Verdict |
|---|---|
| Exempt renewals from the quota | The disks still fill, and any firm could then fill them at will. A bound on the rate for each lease does not help, as a lease costs only 1 KiB |
| A small free allowance | It would pass the test with 20 locks, and not help 10,000 |
| One gateway keeps a lease in memory, and writes only its own heartbeat | It still grows with time. If that gateway dies too, a dead holder's lease lasts two terms |
| One write for each second, with a list of the leases renewed | It still grows. An ending would race every such write |
| A memo for each renewal | It needs no new rules, but 10,000 leases would keep 260 million memos in the state |
| A stamp in the shard's state | Taken |

## The design

A renewal sets one item of the state to a new revision, its *stamp*. It is in the ledger for `retention`, like any request, and then gone.

No watch shows a stamp. So a gateway whose count runs out first asks the shard to *seal* the lease, naming the stamp that it knows. If there is a newer one, it hears that and counts from there.
A sealed lease takes no stamp. A renewal then writes the term as before, which makes the ending's comparison fail. So a renewal and an ending cannot both succeed.

A stamp is the union's time, which can leap. So a gateway does not subtract stamps. It remembers, by its own timer, when its watch passed each revision, and counts from when it passed the stamp.

Both requests are conditional deletes of a key that is never written, so no format changes. A term that is stamped is written with a plus, so a gateway that has yet to hear of rules 6 still seals it.

## Wrong guesses

- We first meant to return the stamp as the key's revision before the write. But auditors check that a result is true of its key. The stamp is now the clock of a result that is marked as a repeat, which claims nothing false.
- We meant to delete a stamp with its lease. That would add an item to each write of a transaction, and so to its proof. A stamp now stays, beside a tombstone that stays anyway.
