# H19: marks in descending order took most of a client's goroutine

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. One server took 16 s of a client's main goroutine in 20 s, and half a second for one frame.

**The cause.** Each receipt's place was searched for from the end of a queue of up to 32,768, and all behind it were moved.

**The fix.** A parcel's receipts that are out of order are sorted, and merged into their queue in one pass.

**Tests.** `TestBugDescendingMarksTakeAClientsGoroutine`; session `TestMarksAreKeptInOrderHoweverTheyCome`.

**The cost.** None.
