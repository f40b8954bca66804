# H2901: a repeated empty import took a series back

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to gateways.

**How it showed.** After a full export and two empty ones, the first two were imported again. The next file of the series was then refused.

**Cause.** [A bookmark names all exports that tie](bug-h2522-an-import-stuck-on-its-own-memo.md), but only a full import kept the others.

**Fix.** So does an export of changes that has nothing new.

**Cost.** None. A bookmark still names at most eight, so a longer run of empty files must be repeated to its end.

**Test.** `TestAnEmptyImportThatIsRepeatedLeavesTheSeriesInPlace`.
