# H2049: truncating the log of seals took quadratic memory

> **Current.** Fixed. Found by an independent, model-run test of storage, on a bare store.

Each truncation deleted a range from row 0, and there was one for each second that had expired. Pebble splits overlapping ranges at each other's ends, so three hours' worth took 3.3 GB.

A truncation now begins where the last one ended, and deletes the rows that were spared one by one. All seconds that expire together make one call.

Test: `TestTruncatingTheLogDeletesNoRangeTwice`.
