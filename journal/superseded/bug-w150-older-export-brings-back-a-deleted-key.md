# W150: an older export brought back a key whose delete had needed no write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. Such a delete logs an intent too.

**How it showed.** Found by a tester of the import, on real processes. An export had a key as deleted, and the new union had never held it. An older export of another prefix then wrote it, with exit status 0, and with a value that a restore had undone.

**Cause.** There was no version for an intent to name, so nothing told of the delete.

**Fix** (`internal/transfer/once.go`). "Never written" has a name, and can stand for a record as a version does. A record that was exported before that one is left alone and reported, unless `--overwrite` is given.

**Test.** `TestRulesOfIntents`: "a delete finds a key never written". It fails without the fix.

**Cost.** One write for each such key.

**Limit.** If that intent is deleted, or lost in a restore, the key is like any new one. And none is logged while an older record's put is pending: the key is then [reported](bug-w151-two-imports-at-once.md).
