# W3582: quick restarts take the union's time ahead

> **Current.** Fixed.

**Found by** an independent, model-run test of the last fixes.

**How it shows.** All servers restarted three times, 2.5 s apart, in a union where one firm has five. Revisions were then 4.6 s ahead. Once two servers went back to 13fd760d, 666 of 8,270 puts were reordered.

**Cause,** by reading. Since [W3564's fix](bug-w3564-a-second-restart-forgets.md) the disk keeps the used time with its margin, and each start announces that and adds another.

**Fix.** A server that has not been sure since it started keeps no margin. Its next start adds one again. The script then reordered none of 7,697 puts.

**Test.** `TestQuickRestartsTakeTheTimeNoFurtherAhead`.
