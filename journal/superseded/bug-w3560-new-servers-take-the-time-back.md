# W3560: new servers took the union's time back

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of the fix to [W3300](bug-w3300-first-back-after-an-outage.md).

**How it showed.** One amendment replaced three servers of four, and a new one had a slow clock. 279 of 592 puts then got a lower revision than an earlier one.

**Cause.** A draining server was no timekeeper, though it held the time and served. Too few were left to bear that out.

**Fix.** While it is heard, a draining server announces for its firm, and the time that it has used counts.

**Test.** `TestNewServersTakeTheTimeFromThoseThatDrain`.
