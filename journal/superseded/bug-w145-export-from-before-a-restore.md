# W145: an export from before a restore replaced a key's true history, and its value

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Such an export adds only the versions that the history leads back to.

**How it showed.** Found by the developer of [W137](bug-w137-imports-through-two-clients.md)'s fix, from a tester's suspicion, and shown on real processes. The old union was restored, a key was written again, and that was imported.
A series of another prefix, exported before the restore, was imported next. The key got an undone value, with exit status 0. Its imported history lost the true version, and listed the undone ones.

**Cause.** By [W107](bug-w107-imported-history-of-two-branches.md)'s fix a history followed the export that was imported last. A bookmark keeps exports in order only for one prefix.

**Fix** (`export/undone.go`, `Predates`). If a version in the history was proven after a later waiver than the export's shard knew of, the export drops none, and adds only those that the history leads back to.
Of two proofs of one version, a history keeps the one from after the later waiver.
An intent has its export's waiver too, so the key is left alone and reported. With `--overwrite` the key and its history both follow the export.

**Tests.** `TestImportsOfKeysThatComeAndGo`: "an export is from before a restore". `TestHistoryKeepsTheProofFromAfterARestore`.

**Cost.** True versions from before a gap in that history stay only in the older export's file.

**Limit.** A history tells of a restore only by a proof from after it. Until it has one, an older export is believed, as it would have been before the restore.

**Attacked**, by a tester who wrote none of it, on real processes. The limit breaks the guide's promise: [W148](bug-w148-unproven-history-and-an-export-from-before-a-restore.md).
The fix also made a new way to spoil a history. `Predates` believes any version's proof, and `Check` looks only at those that the chain needs.
Another firm that may write the key and its history put an unsigned proof, of a waiver that never was, on the second version. The next import wrote its record, left its versions out of the history, and reported nothing. The build before kept them. That is [W149](bug-w149-forged-spare-proof.md). Both have since been fixed.
