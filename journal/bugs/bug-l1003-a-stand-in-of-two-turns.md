# L1003: a server that had stood in twice was never asked for the end of its first turn

> **Current.** Fixed.

A stand-in's ledger ends beyond its last stored receipt, at the one from which the next stand-in began. A server that pieces a ledger together therefore remembers the nearest receipt that anyone has shown.
But it used that only with a source that showed none. One that had stood in again showed a receipt of its second turn, and was asked for entries that it never had.
After two lost disks `status` then advised, for good, a `recover` that gave up writes which were all on sound disks: in 6 of 20 seeds. The nearest receipt now always counts.

Test: `TestAServerThatHasStoodInTwiceGivesTheEndOfItsFirstTurn`.
