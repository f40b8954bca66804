# H240: a leaver that showed a new witness no stream held up receipts for ever

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by the tester who attacked the fix of [H226](bug-h226-end-of-a-leavers-stream.md), in a test, and not on real processes. It came with that fix.
A rogue leader lost its seat, and then so did a witness that had missed its last results. The rogue kept sending that witness's successor a signature under the stream number 0.
Those results, writes too, were never confirmed. The rogue answered every challenge, so nobody suspected it.

**Cause.** The new witness waited for the leaver to show a stream until 30 s after its last word. A signature under the number 0 counts as a word, but gives the witness no stream to follow.

**Fix.** That wait runs from when the audit began (`internal/witness/report.go`).

**Test.** `TestLeaverThatShowsANewWitnessNoStreamHoldsUpNoReceipt`.

**Cost.** None. A leaver that answers no challenge could still hold receipts up, which was [H241](bug-h241-suspected-leaver-that-keeps-talking.md).

**Attacked** by another tester, by reading and by its test only. Nothing that the leaver sends moves the start of that wait, though a restart of the witness begins it again.
