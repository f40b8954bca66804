# W108: two series that overlap may each write a record, if its key's history is deleted

> **Current.** Open. Keep the records under `.imported/history/` until the last import.

**How it shows.** Found by the developer of [W106](bug-w106-shortened-history-stops-an-import.md)'s fix, which caused it. Two series of one union, with other prefixes, both have a key. One writes a record, and the key is then written again.
Somebody deletes the key's imported history. The other series writes that record once more, and reports nothing. Before that fix it left the key alone, as it did any value that recurred.

**Cause.** With no history, an unbroken series takes the key's last write for its own last record. Its bookmark does not know of other prefixes.

**What was tried.** The last write now counts only if it is conditional and by the importer's client. So another client's write stays ("two series overlap", in `TestImportsOfKeysThatComeAndGo`).
What is left is a later record of the other series, or a program's conditional write through the importer's own gateway. The key's history is then just as if this series had written a value that recurs.
A record that lists every prefix ever imported from a union would tell them apart, and was not built. The fix is kept, since its bug needed only one series.

**Test.** `TestOverlappingSeriesWriteARecordOnceWithoutItsHistory`, which is expected to fail.
