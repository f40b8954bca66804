# W2029: `missing` listed sound writes of a busy key

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters.

**How it showed.** After 150,000 later writes to one key, 100 sound ones were called missing. The time was quadratic too.

**Cause.** Each page of receipts read the history again from its newest version, and gave up after ten seconds.

**Fix.** Package `trail` keeps the revisions that it has read of a long history, and joins them by their hashes. A page that runs out of time is empty, and the next goes on.
Judging by eras and bases would be faster, but would trust the very recovery that is being checked.

**Cost.** Up to 64 MiB. Beyond 8 million versions, or if a key grows faster than it can be read, its writes are still listed as unsure.

**Test.** `TestAHistoryOfAnyLengthIsReadInTurns`.
