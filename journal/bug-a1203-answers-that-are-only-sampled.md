# A1203: answers that are only sampled

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A false answer to a direct read may go unproven if a write overtakes it.

**Cause.** Such answers are nearly always true, so clients and witnesses sample them.

**Mend to try.** Hand in one answer for each ledger that no second member names, and replay those unsampled.

**Test.** None has been written yet.
