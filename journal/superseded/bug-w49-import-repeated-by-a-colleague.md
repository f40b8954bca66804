# W49: an import that was repeated through another gateway wrote keys twice

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A full export's bookmark counts if its writer may write every key of that export.

**How it showed.** In an attack on [W32](bug-w32-a-bookmark-for-a-narrower-importer.md). A full export was imported, and one of its keys then deleted. The same command through the firm's other gateway brought that key back, and reported success.

**Cause.** Another firm had a prefix of its own, so the first gateway's bookmark was not believed. For the same export that stopped nothing, or a forged one could have kept records out.

**Fix** ([import.go](../../internal/transfer/import.go)). The bookmark of a full export speaks for no earlier one. So an import of that very export believes it, if its writer may write every key in it, and their histories.

**Test.** `TestARepeatedImportThroughAnotherGatewayWritesNoKeyTwice`.

**Cost.** None. Without a rule for `.imported/`, any client can still delete a bookmark, and an import then starts afresh.

**Attacked since.** No bookmark could keep an import from writing a record twice: [W54](bug-w54-import-writes-a-record-twice.md).
