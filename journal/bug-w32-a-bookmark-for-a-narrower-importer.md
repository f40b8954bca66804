# W32: a colleague's forged bookmark can still let an export be skipped

> **Current.** Open. It is what is left of [W17](bug-w17-bookmark-skips-an-export.md) and [W24](bug-w24-a-colleagues-bookmark.md).

**How it shows.** A rule lets one client alone write some keys, and its import of a full export is interrupted. A second client of that firm says in the bookmark that it is complete.
A third, which may not write those keys either, imports the export that continues the first. That succeeds, and the first one's records are missing.

**Cause.** A writer of the importer's firm need only have the importer's rights ([import.go](../internal/transfer/import.go)). But the bookmark speaks for earlier exports, which a client with more rights may have begun.

**How it might be mended.** Believe a client that lacks a right under the prefix only about its own imports. A series could then pass from one client to another only if the first may write every such key. That has not been tried.

**What to do.** Import a whole series with one client's key. If that client has more rights than the forger, it does not believe the bookmark.

**Test.** `TestAColleaguesBookmarkLetsNoExportBeSkipped`, which is expected to fail. It checks the decision alone. The whole case has been run too, with two unions and their gateways.
