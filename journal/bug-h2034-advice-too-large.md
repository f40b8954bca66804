# H2034: with 2,000 shards the advised `recover` can be too large for one amendment

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of size and the passing of time, at 13fd760d.

**How it shows.** `charter amend` refuses it.

**Cause.** The advice ignores `MaxAmendment`.

**Test.** No marked test has been written yet.
