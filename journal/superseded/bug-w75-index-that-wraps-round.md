# W75: a lookup confirmed "absent" for a key that existed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A witness looks up no reply whose index is beyond its point.

**How it showed.** In an attack on [H102](bug-h102-reads-of-a-lost-stream.md). Two firms signed that a key was absent as of index 2⁶⁴ − 1, and the leader lost its log. The honest witness confirmed that.

**Cause.** A reply's point is the sum of two numbers, and the witness checked only that it had committed the sum. That had wrapped round to a true point.
The index then wrapped round too, so the lookup went back to before the key's first version. And no sequel could find a write after such an index.

**Fix** (`internal/witness/recheck.go`). Such a reply is refuted. A replay never gives one.

**Test.** `TestForgedResultIsNotBorneOutByASequel`, the case `index`.

**Cost.** None.

**Found by** a tester of the fix that is named above.

**Attacked since.** By reading only. No other sum in a lookup can wrap round once the index is committed.
