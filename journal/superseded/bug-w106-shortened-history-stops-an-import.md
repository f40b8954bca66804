# W106: an import left a busy key at an old value

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but no longer in this way: the intents of [W137](bug-w137-imports-through-two-clients.md) have replaced the rule below. Its tests remain.

**How it showed.** Found by a tester of the clients, on real processes. A balance was imported at 0, then after 4,000 writes, and then at 0 again. The last import left it alone. Deleting the key's imported history, which the guide allows, did the same.

**Cause.** The import counted how often the key had had the value, against a history that keeps about 2,500 versions. Its own first write was taken for a user's.

**Fix.** The place of [W105](bug-w105-overtaken-version-stops-an-import.md), which outlives any shortening. For a key with no history, the bookmark says whether the series is *unbroken*: there had never been a bookmark
or a waiver before it, and it has not begun again. No export of such a series has come before, so the place is the last write before the import began, if that is conditional and by the importer.

**Tests.** `TestImportsOfKeysThatComeAndGo`: "a history is shortened" and "a history is deleted".

**Cost.** One more read for the first import of a series.

**Limit.** If the history is deleted and the series is not unbroken, nothing tells a value that recurs from a record that has been written. The key is then reported and left alone, as the guide says.
A bookmark knows only its own prefix, which leaves [W108](bug-w108-overlapping-series-without-a-history.md).

**Attacked** by another, on real processes. Two series that overlap, with one import killed, found [W120](bug-w120-overlapping-series-write-a-record-twice.md).
