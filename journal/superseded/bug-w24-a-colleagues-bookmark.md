# W24: a client with no right to the keys forged its own firm's bookmark

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [W32](bug-w32-a-bookmark-for-a-narrower-importer.md): a colleague with the same rights is no longer believed either.

**How it showed.** A rule let one client alone write some keys, and its import of them was interrupted. Another client of that firm said in the bookmark that it was complete. The import then succeeded, and wrote nothing.

**Cause.** [W17](bug-w17-bookmark-skips-an-export.md) believed any client of the importer's firm. But access rules can name single clients, and a revoked key may be a thief's.

**Fix.** That writer's rights are compared with the importer's, rule by rule ([import.go](../../internal/transfer/import.go)).

**Later.** An importer with as few rights as the forger still believed it, so the rule is now stricter ([W32](bug-w32-a-bookmark-for-a-narrower-importer.md)).

**Test.** `TestAColleaguesBookmarkLeavesNoRecordOut`.

**Cost.** Once the client that made an import is revoked, or has lost a right that the next importer has, the series starts again from its full export.
