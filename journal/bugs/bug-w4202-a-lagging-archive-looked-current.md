# W4202: an archive that lagged was dated as current

> **Current.**

An archive that yields to its server drops entries from its queue, to fetch them later, but goes on writing files with marks. `archive rebuild` and `charter succeed` dated it by its last such file. So one with 12 versions of 29 was said to be as of now, and an operator might have passed over a better source. The times under IN DOUBT come from receipts, and were right.

A shard is now dated by the last mark whose entry the archives have reached (`TestAnArchiveThatLagsIsDatedByItsLastEntries`). No release had this.
