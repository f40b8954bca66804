# L32: closing a client on a failing disk deleted receipts

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client drops no file of receipts until all that it has written since is synced.

**How it showed.** A receipt waited for a witness, and the client's disk filled up. The client was closed, as an operator would restart a gateway that [serves nothing](bug-l16-confirm-forgets.md#after-a-crash).
The next run had no such receipt. So its `Confirm` would have succeeded whatever became of that write, and a fork's only proof could be gone.

**Cause.** A receipt that waits long is written again, so that its old file can go. `Close` gave up on the write, and still deleted the old file.

**Fix** ([dir.go](../../client/dir.go)). Files are dropped only after a write that succeeded.

A new directory's own name was not synced either, so a power cut could take it, with all that was synced inside. It now is. That was found by reading, and no test can show it.

**Test.** `TestAFailingDiskLosesNoReceiptThatWasSynced`.

**Cost.** After such a close, the next run has a few more receipts confirmed again.
