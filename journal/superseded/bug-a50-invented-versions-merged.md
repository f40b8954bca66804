# A50: an import merged invented versions with an export's own

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Another client's versions of the exported union count only if they verify.

**How it showed.** In an attack on [A13](bug-a13-imported-history-replaced.md). In the importing union, a firm that may write a key left 3,000 versions of it in the exported union's name. The import stored them under its own signature, and dropped the true one for lack of room.

**Cause.** Such versions were refused from within the export, but not from the record that the import found.

**Fix** ([import.go](../../internal/transfer/import.go)). If another client wrote that record, its versions of the exported union must pass the verifier's check. Otherwise the record is ignored, and counted.

**Test.** `TestInventedVersionsOfTheExportedUnionAreNotMergedWithTrueOnes`.

**Cost.** A series that passes to another client has each key's earlier signatures checked once.

**Attacked since.** A writer signs no revision. So such a firm could list truly signed writes under revisions that it had made up, and the next import stored those as its own.
Another firm's versions are now stored again only if the export's lead back to them by hash (`TestImportStoresNoWriteUnderAnInventedRevision`).
The cost is that such histories wait in memory for the last batch, that an import which another firm resumes reads from the beginning, and that that firm's versions behind a gap, or newer than the export, are dropped and counted. Since [W56](bug-w56-imported-history-is-its-writers-word.md) a history that has its proofs need not wait, and is kept whole.
