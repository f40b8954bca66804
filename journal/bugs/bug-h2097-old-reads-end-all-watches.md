# H2097: one caller's reads at a revision ended others' watches

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Beside 4,000 such reads at once, running watches ended as overloaded.

**Cause.** The client has 1,024 places for readings, which no share counted, and one refusal ended a watcher.

**Fix.** Each reading counts for at least 1 MiB, as [C2092](bug-c2092-txn-of-old-reads-takes-gigabytes.md) needed too, so a caller gets at most half of the places. A watcher that finds none asks again for 30 s.

**Test.** `TestAWatchOutlastsOthersReadings`.
