# W151: two overlapping imports at once left the older record, and neither said so

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. An import writes its record anyway if an older one's write is pending, or else reports the key.

**How it showed.** Found by a tester of the import, on real processes. A key went from "a" to "b" and back. One import's put of "b" was on its way when another found "a" and ended. Both had exit status 0, and the key kept "b".

**Cause.** A record that needed no write changed only the intents, and the condition of a write is on the key.

**Fix** (`internal/transfer/once.go`). A pending intent says which version its write is to follow. An import that finds one for an older record puts its own value again, so that the other write conflicts.
If it may not replace that version, or its record is a delete, it reports the key as left alone. Deleting an absent key makes no version, so nothing can stop the other write then. The next export of that series brings the delete.

**Tests.** `TestRulesOfIntents`: "an older put is on its way", and the same "past a delete". Both fail without the fix.

**Cost.** A killed import leaves its pending intents. So a key can be reported although it is as in the export, or be written with the value that it has. With `--overwrite` it is reported only by the first import of that record.

**Attacked** by a tester, on real processes. Its case passes, but [W181](bug-w181-older-import-between-two-reads.md) got round the fix.
