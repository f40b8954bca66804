# Watchers that had fallen behind stayed behind

> **Current.**

**How it showed.** In the last release's own figures, one run of three under 40,000 writes a second gave every change about 3 s late.

**Cause.** A late watcher asked only as far as the least recently written shard was known to be settled, so it went one step a batch. Further behind, its batches were too small for 2,000 shards.

**Fix.** It asks up to a second beyond what it knows, and for twelve changes a shard. [The design](../late-watchers.md) has the traces, and two lesser causes.

**Tests.** `TestAWatcherWhoseBatchesTakeLongerThanAStepKeepsUp` fails without the first. `TestALateWatcherGetsWhatLiesBeforeALock` fails if the watcher does not go back when a lock holds it up.

**Cost.** While a transaction's lock stays, a late watcher gets the last second before it a second or two later than it did.

**Open.** On a crowded host the margin at 40,000 writes a second is thin, and watchers still fall behind. Only [the benchmark](../../docs/performance.md#listings-and-watches) shows that, as the simulator charges nothing for walking a shard's changes.
