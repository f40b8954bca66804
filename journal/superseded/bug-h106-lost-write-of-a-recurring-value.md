# H106: an import did not make up for a lost write of a value that its key had before

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but no longer in this way: the intents of [W137](bug-w137-imports-through-two-clients.md) have replaced the rule below. Its tests remain.

**How it showed.** Found by a developer, in an attack on [W54](bug-w54-import-writes-a-record-twice.md). A series puts a key, deletes it, puts it and deletes it. A restore loses the last delete, and not the key's imported history.
The series was imported again, and the key stayed, and was reported. Any value that recurs did the same.

**Cause.** The imported history has that delete, and the key has been deleted once. So it looked as if an import had done that, and a user had put the key back. Values cannot tell the two apart.

**Fix.** The place of [W105](bug-w105-overtaken-version-stops-an-import.md). The newest record is written again if the key has not had it at its place or since, and is as an older version left it.
A user who has put the key back has done so after the place, where the record then still is. If the history is too short to have the older version, the import of the export before notes that the key is as it left it.

**Tests.** `TestLostDeleteOfAKeyThatWasDeletedBeforeIsMadeUpFor`, which was expected to fail. `TestImportsOfKeysThatComeAndGo`: "several writes are lost" and "a write of a busy key is lost".

**Limit.** Only the newest record has a place. If several writes are lost, one in the middle may be reported and passed over, and the key gets its last record all the same.

**Attacked** by another, on real processes. The new union was restored to before two imports, so that it gave out their revisions again, and a third of 600 keys got their later histories back. After the series was imported again every key had its last record, and so after two more exports.
