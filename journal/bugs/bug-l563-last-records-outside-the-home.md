# L563: the last records are outside the home, and nobody joins them to the ledger

> **Current.** Fixed.

**How it shows.** A stand-in fills, goes down, and gets a stand-in of its own. The other two members lose their disks, and the first stand-in returns.
It has the records, and the second has the ledger since. Nobody becomes full, and `status` advises a `recover` that loses those writes.

**Cause.** Only members and home servers catch up, or are supplied. The second stand-in can fill only at a root for which it has a receipt, and the first has none so new.

**Fix.** While two members say that they are not full, any candidate that has records catches up, and is supplied with the ledger.

**Cost.** Up to five more firms can then read that shard's ledger. Each could be made its stand-in in any case.

**Test.** `TestTwoStandInsHaveEveryWriteBetweenThem`.
