# L3120: two series of imports undid each other

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** One union was exported whole, and by the prefix `acct/`. Each series was imported in its own order, and every import exited with 0. Accounts that added up to 3,000 came to 3,700.

**Cause.** Each series has its own bookmark, but replaced whatever any import had written.

**Fix.** An import's mark names its series: the union and the prefix. A key that another series has written is left alone and reported, as a program's write is. That also covers two unions with common keys, and one's own JSON lines.
We also weighed refusing a series that overlaps another. A wider one cannot find a narrower one's bookmark without reading every key.

**Cost.** The keys that one series has created cannot be taken over by another.

**Test.** `TestASeriesUndoesNothingOfAnother`.

**A later independent, model-run test found two more.** A change that left another series' key the same was not reported, and that series could then take the key back (L3360). It now is: `TestAnotherSeriesKeyIsReportedThoughItIsTheSame`.
And the cost above stopped a move that followed a trial import, until [H3361](bug-h3361-a-trial-blocks-a-move.md) was fixed.

It also found that a series which 13fd760d had begun was half applied (L3366), since its keys have no marks. A bookmark now says that its series has them, and any other series is refused before anything is written: `TestASeriesThatAnOlderProgramBeganIsRefused`.
A full import that 13fd760d had left unfinished has no bookmark, and still got one with marks when it was run again (L3428). It now gets one without, if any key was created as that program does it: `TestASeriesWhoseFullImportAnOlderProgramLeftIsRefused`.
