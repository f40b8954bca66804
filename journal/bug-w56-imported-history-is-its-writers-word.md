# W56: whoever may write a key's imported history can list false revisions there

> **Current.** Open. It is what [A50](bug-a50-invented-versions-merged.md) has left.

**How it shows.** After an import, a firm that may write a key replaces its imported history. It lists writes that were truly signed, under revisions that it has made up, and among them one that never applied.
The verifier accepts that record, and `ledgerwatch history` lists it, under that firm's name as its writer.

**Cause.** A writer signs no revision, and no server signs that record.

**What was tried.** No import stores such versions of the exported union as its own any more: see A50. A reader could tell them from true ones only by two firms' signatures on the newest.
Those sign for a whole shard, so each record would need a path through the trie, or all the shard's later changes. Neither an export nor the record has a form for that.

**Meanwhile.** Give `.imported/` an access rule, and keep the export, which proves the revisions.

**Test.** `TestImportedHistoryWithAWriteThatNeverAppliedIsRefused`, which is expected to fail.
