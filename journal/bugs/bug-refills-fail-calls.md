# Several refills at once make calls fail on full cores

> **Current.** Open.

**Found by** [a measurement of a whole server](../../docs/performance.md#data-larger-than-memory).

**How it shows.** Three servers each fetched eight shards on three shared cores, and a quarter of the calls failed.

**Cause.** A refill is bounded in bytes a second, whatever processor time the calls leave.

**Fix.** None was tried.

**Test.** `TestRefillsFailNoCallOnFullCores` is marked. At three seeds, 12 to 24 of 300 calls failed in the first 10 s while 36 MB were fetched, and none with no records to fetch. With more load or slower servers, calls failed even then, so those settings would have shown another bug.
