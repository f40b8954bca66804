# A50: an import merged invented versions with an export's own

> **Current.** Another client's versions of the exported union count only if they verify.

**How it showed.** In an attack on [A13](bug-a13-imported-history-replaced.md). In the importing union, a firm that may write a key left 3,000 versions of it in the exported union's name. The import stored them under its own signature, and dropped the true one for lack of room.

**Cause.** Such versions were refused from within the export, but not from the record that the import found.

**Fix** ([import.go](../internal/transfer/import.go)). If another client wrote that record, its versions of the exported union must pass the verifier's check. Otherwise the record is ignored, and counted.

**Test.** `TestInventedVersionsOfTheExportedUnionAreNotMergedWithTrueOnes`.

**Cost.** A series that passes to another client has each key's earlier signatures checked once.

**Limit.** A writer signs no revision. So a firm with the right to a key can still list true writes of that key again, under revisions that it has made up.
