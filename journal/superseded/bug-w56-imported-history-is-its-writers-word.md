# W56: whoever may write a key's imported history could list false revisions there

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Two firms of the old union sign for each version in an imported history. This is what [A50](bug-a50-invented-versions-merged.md) had left.

**How it showed.** After an import, a firm that may write a key replaces its imported history. It lists writes that were truly signed, under revisions that it has made up, and among them one that never applied.
The verifier accepts that record, and `ledgerwatch history` lists it, under that firm's name as its writer.

**Cause.** A writer signs no revision, and no server signed that record.

**Fix** (`export/proof.go`). The receipt for a shard's heads proves one key only with the whole export beside it. So an export now also reads the heads of each key, and keeps that receipt, with any versions
that had come since its page, as the *proof* of the key's newest version. An import stores it with that version. The verifier accepts a version only if it has a proof, or one that it has accepted names it by hash.
An import does not keep what another firm has added without one.

**Tests.** `TestImportedHistoryWithAWriteThatNeverAppliedIsRefused`, `TestEveryImportedVersionNeedsTwoFirmsSignatures`, `TestImportsOfKeysThatComeAndGo`, and four vectors.

**Cost.** Both formats are now 2. A file of format 1 is refused with that reason, and the verifier gives it no verdict. An export makes a signed read for each key, and is larger by a receipt for each, as is each imported history. A test that exports 2,500 keys took 3 s, and takes 7 s on the same two cores.
Large exports have not been timed again, and will be far slower: they now go at the speed of reads, and those are not paced as pages are.

**Limits.** A proof has at most 60 KiB. A key gets none if it is written hundreds of times between its page and that read, or if its shard's moves fill that room. The import says so, and the verifier refuses that history: only the export shows it.
Whoever may write the record can still delete it, or put back an older true one. `ledgerwatch history` has no charter of the old union, so it still lists the record as its writer's word, and says how to check it.

**Attacked since.** A version that was moved behind a feigned gap, and a proof that only the leader had signed, were refused. Both are vectors.
