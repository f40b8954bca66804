# L1520: after many restarts, an old disk passed for a sound one

> **Current.** Fixed. It was found by reading, and shown in the simulator.

A councillor keeps the newest seals of 64 incarnations of each server, and dropped the oldest. While a shard has stopped, its epoch goes on naming the incarnation that last served.
So a server that crashed 64 times, as one does on a damaged disk under a supervisor, pushed out the only seal that could show a snapshot of its disk to be old.
Two such members, put on snapshots while the third was down, closed the epoch without a write that was acknowledged seconds before they stopped. A client then read the old value.

| Option | |
|---|---|
| Keep more | A supervisor reaches any bound. Rejected |
| A seal of an unknown incarnation makes a disk old | One start on an empty directory would then spoil the true disk. Rejected |
| Drop first the seals of incarnations that no present epoch names | Chosen. Only those that have a seat are ever needed |

Test: `TestAnOldDiskIsKnownAfterManyRestarts`.
