# W120: two series that overlap wrote one record twice

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but no longer in this way: the intents of [W137](bug-w137-imports-through-two-clients.md) have replaced the rule below. Its tests remain.

**How it showed.** Found by a tester of the fix of [W106](bug-w106-shortened-history-stops-an-import.md), on real processes. That fix caused it.
An import of all keys was killed after it had written a new key, and before it had stored that key's history. A program then swapped the key's value, through the same gateway.
A series of one prefix then brought the same record, wrote it over the program's value, and reported nothing.

**Cause.** For a key with no history, an unbroken series took the writes from before its import as accounted for, if the last [looked like an import's](bug-w108-overlapping-series-without-a-history.md). That was meant for a history that has been deleted.
A bookmark says nothing of other prefixes, and here there had never been a history.

**Fix** (place.go, `hadPlace`). The import looks whether the history's record has ever been written. If not, nothing is accounted for, and the key is reported and left alone.

**Test.** `TestImportsOfKeysThatComeAndGo`: "an overlapping import ends".

**Cost.** One more read for a record of an unbroken series whose key has been written, or needs no write, and for which no history is at hand.

**Attacked** by another tester, on real processes. Its own case held. An export between two of the other series' got round it, which is [W135](bug-w135-older-record-after-an-unfinished-import.md).
