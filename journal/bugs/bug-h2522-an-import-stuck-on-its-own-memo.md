# H2522, H2524: imports that could not finish

> **Current.** Fixed.

**Found by** an independent, model-run test of clients. The first two came of the fix that made replacements depend on the bookmark.

| How it showed | Cause | Fix |
|---|---|---|
| H2522: after two copies of an import had deleted a key, every later put of it failed for a day | The second delete left no version, but a memo under the name that the next put has | An import does not delete what is deleted |
| H2524: no import finished through the supplied nginx | The bookmark's key has a zero byte, which nginx refuses in a path | It is read by a transaction |
| H2524: a repeat of the full import takes the bookmark back, if nothing has changed since. The next file is refused until the empty one is imported again | Exports are ordered by their newest write, and these have the same | At a tie the bookmark names both, up to eight. To keep only the first would refuse, for good, a series that begins with a second full export |

**Tests.** `TestTwoCopiesOfAnImportsDeleteLeaveRoomForTheNextPut`, `TestAnImportPutsNoZeroByteInAPath`, `TestAFullImportThatIsRepeatedAfterAQuietDayLeavesTheSeriesInPlace`.
