# W137: an import through another client can undo a user's write

> **Current.** Open. Import through one gateway, also after a restore, and finish an import before beginning one that overlaps it.

**How it shows.** It is what remains of [W135](bug-w135-older-record-after-an-unfinished-import.md) and [W136](bug-w136-record-that-was-left-alone.md), whose developer named it. A tester of their fix showed both cases, on real processes.

- The unfinished import of W135 goes through another firm's gateway. The overlapping series then writes 50 and 100 over a user's confirmed 0, and reports nothing.
- After the restore of W136, the series is imported again through another firm's gateway. It undid 28 of the 64 users' writes that had outlived the restore, and did not report those.

With one gateway neither undid any.

**Cause.** [`looksImported`](../internal/transfer/place.go) knows an import's write by its condition and its client. Another importer's looks like a user's conditional write, which a newer export is meant to replace.

**What is left to try.** No fix has been tried. An import could mark its writes, or record its client under `.imported/` before its first. To count every conditional write would leave alone each key that a program has swapped.

**Tests.** `TestOlderRecordDoesNotFollowAnotherClientsUnfinishedImport` and `TestRecordThatWasLeftAloneIsNotWrittenThroughAnotherClient`, which are expected to fail.
