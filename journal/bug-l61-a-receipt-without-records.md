# L61: a rogue that shows a receipt without its records stalls a restore until a second `recover`

> **Current.** Open. Any fix loses writes.

**Found by** the project's own scenarios and simulator.

**How it shows.** No member survives. A rogue shows a true receipt that is newer than any backup, and is advised as the first server. It never signs, or never supplies. `TestAFalseAccountOfADiskCostsARestoreOnlyASecondAmendment` bounds the harm.

**Cause.** A receipt does not prove that its holder has the records, or will part with them.

**Why it stays.** In one run the server is that rogue. In the other it is honest, has the newest backup, and cannot reach the other servers for a while. All others see the same.
Whatever passes over it unasked in the first run gives up writes that a disk holds in the second. These were weighed, and not built:

| Idea | Why not |
|---|---|
| It proves that it has the records | A rogue that has them can still withhold them |
| Advise a base only once a second firm has fetched it | The rogue then stalls the advice, and it still takes `--gone`. It would save one round of signatures, at the price of a fill before every advice |
| A `recover` with a second base, for use after a time-out | The time-out loses writes with nobody deciding |

**The attempt.** The named servers stopped waiting after 12 s. They then overran an honest backup whose supplies did not arrive, so that was undone (`TestNoTimeOutPassesOverADiskThatSuppliesNothing`).

So a person decides, with `--gone`. Until the era begins, `status` names the three servers that it waits for.

**Test.** `TestAFalseAccountOfADiskStallsNoRestore`, which is marked as expected to fail.
