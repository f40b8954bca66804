# H11: one write-only key made `missing` fail for all

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Such a write is listed as unsure.

**How it showed.** Found by the review of fc58454. A gateway had written a key that it may not read. `missing` then answered 503, and listed none of its other lost writes.

**Cause.** The refusal of one read failed the whole page.

**Fix.** The writes of such a key are listed as unsure, since the gateway cannot tell.

**Test.** `TestBugMissingFailsForAllKeysIfOneIsWriteOnly`.

**Cost.** None.
