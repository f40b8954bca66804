# L3601: a restore drops the hold on an older series

> **Current.** Open. It was found too late for a mend to be tried.

**Found by** an independent, model-run test of the last fixes.

**How it shows.** A newer import holds an older series back. After a restore that lost nothing, the older one is imported again, and overwrites the newer value. Until this is mended, import the newest series first.

**Cause,** by reading. `spool.move` drops the hold of a bookmark from before a restore.

**Test.** `TestAHoldOutlastsARestore` is marked.
