# W32: a colleague's forged bookmark could still let an export be skipped

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: It is what was left of [W17](bug-w17-bookmark-skips-an-export.md) and [W24](bug-w24-a-colleagues-bookmark.md).

**How it shows.** A rule lets one client alone write some keys, and its import of a full export is interrupted. A second client of that firm says in the bookmark that it is complete.
A third, which may not write those keys either, imports the export that continues the first. That succeeds, and the first one's records are missing.

**Cause.** A writer of the importer's firm had only to have the importer's rights. But the bookmark speaks for earlier exports, which a client with more rights may have begun.

**Fix** ([import.go](../../internal/transfer/import.go)). A client that lacks a right under the prefix is believed only by itself, whatever its firm.

In its first form, that let an older export bring deleted keys back through a firm's second gateway. So a colleague's bookmark that is not believed still stops an import, with an error that says what to do (`TestAnOlderExportThroughAnotherGatewayBringsNoKeyBack`).

**Test.** `TestAColleaguesBookmarkLetsNoExportBeSkipped`. It checks the decision alone. Before the fix, the whole case was run too, with two unions and their gateways.

**Cost.** A series passes from one client to another only if the first may write every key under the prefix. Otherwise it starts again from its full export, with `--overwrite`. A colleague's forged bookmark can force that.

**Attacked since.** The same export through a second gateway was imported again: [W49](bug-w49-import-repeated-by-a-colleague.md).
