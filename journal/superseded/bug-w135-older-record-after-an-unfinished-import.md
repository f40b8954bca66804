# W135: an overlapping series wrote an older record after a newer one

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but no longer in this way: the intents of [W137](bug-w137-imports-through-two-clients.md) have replaced the rule below. Its tests remain.

**How it showed.** Found by a tester of the fix of [W120](bug-w120-overlapping-series-write-a-record-twice.md), on real processes.
An import of all keys was killed after it had written a balance of 100, and before it had stored that key's history. A user wrote 0.
A series of one prefix then wrote an older balance of 50, and 100 a second time, and reported nothing.

**Cause.** The key had never had the older record, so that looked new. Its write moved the place past the first write of 100, which then looked new too.

**Fix** (place.go, `isNew`). No record is new if a write after the place looks like an import's: it is conditional, and by this importer or the last of its series. The key is reported and left alone.

**Test.** `TestImportsOfKeysThatComeAndGo`: "an older record follows an import".

**Cost.** Two more keys are reported and left alone, until `--overwrite` is given: one that a program has written conditionally through the importer's own gateway, and one whose history is gone in a series that was begun again.

**Limit.** The unfinished import's write looks like a user's if it went through another client. Finish an import before beginning one that overlaps it.

**Attacked** by another tester, on real processes. Its own case held. The limit showed, and is [W137](bug-w137-imports-through-two-clients.md). The fix also leaves alone a key that nobody has written since its import, which is [W138](bug-w138-resumed-import-leaves-a-key-behind.md).
