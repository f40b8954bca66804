# W108: two series that overlap may each write a record, if its key's history is deleted

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. An import no longer goes by the imported history.

**How it shows.** Found by the developer of [W106](bug-w106-shortened-history-stops-an-import.md)'s fix, which caused it. Two series of one union, with other prefixes, both have a key. One writes a record, and the key is then written again.
Somebody deletes the key's imported history. The other series writes that record once more, and reports nothing. Before that fix it left the key alone, as it did any value that recurred.

**Cause.** With no history, an unbroken series takes the key's last write for its own last record. Its bookmark does not know of other prefixes.

**What was tried first.** The last write counted only if it was conditional and by the importer's client. So another client's write stayed ("two series overlap", in `TestImportsOfKeysThatComeAndGo`).
That left a later record of the other series, or a program's conditional write through the importer's own gateway.

**Fix and cost.** Those of [W137](bug-w137-imports-through-two-clients.md). No intent names the program's write, so the key is left alone and reported.

**Test.** `TestOverlappingSeriesWriteARecordOnceWithoutItsHistory`. On real processes the build before undid the write, and this one does not.
