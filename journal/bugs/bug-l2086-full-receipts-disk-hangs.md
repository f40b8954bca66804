# L2086: with its disk full, a gateway hung every write

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** The disk of a gateway that kept receipts filled. Its writes applied, but got no answer and left no receipt.

**Cause.** It exited only if Pebble's log failed. A warm Pebble reuses those files, so only flushes failed, which it tries for ever.

**Fix.** Any error in the background ends the process. **Cost:** so does one that would have passed.

**Test.** `TestAFlushThatFailsEndsTheProcess`.
