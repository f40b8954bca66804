# H53: a client whose disk stayed full stopped altogether

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: While its disk fails, a client queues only the receipts of new results for it.

**How it showed.** In a test, 232 records waited for a failing disk after a minute, and one of them was needed. At 64 MiB of those the client's goroutine waits for the disk too.
No call would then be refused or ended, and no receipt confirmed. So a disk that had filled with waiting receipts would stay full after their witness had come back.

**Cause.** Since [L16](bug-l16-confirm-forgets.md#after-a-crash) a failed write is tried until it works, and all that comes meanwhile waits in memory. That included every copy of a receipt that was written again, and all that a rogue sent unasked.

**Fix** (`internal/session/receipts.go`). Neither is spooled while the disk fails. New results are bounded, as no call begins meanwhile.

**Test.** `TestOnlyNewResultsPileUpForAFailingDisk`.

**Cost.** A signature that answers no call, and comes while the disk fails, is kept in memory alone.

**Attacked since.** One result could pass for any number of new ones: [C26](bug-c26-result-without-its-value.md).
