# W2090: a watch from a put's revision skipped later writes

> **Current.** Fixed.

**Found by** an independent, model-run test of other stores' public reports.

**How it showed.** With one clock 50 ms slow, 11 of 40 replies were never given to watches that had been created before them.

**Cause.** A given start was confirmed at once, though a slow shard's next write could still fall below it.

**Fix.** A watch from a revision of the last ten seconds is confirmed once its shards are settled through that, or after two seconds. It must not fail instead, or no watch could resume during an outage.

**Cost.** One round to those shards, unless the client knows already.

**Limit.** A reply that is written before the watch exists can still fall below its start: that is [K4](bug-k4-stm-beside-a-slow-clock.md)'s cause. The gateway's own clock must be within seconds of the servers'.

**Test.** `TestAWatchFromAPutsRevisionHasEveryLaterWrite`.
