# L11: a late append had a write confirmed that a snapshot had undone

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A rogue had one honest replica install a snapshot over a write that it had committed. After the proof, two late appends had the other commit that write and confirm it.

**The cause.** A replica that had acknowledged nothing installed any snapshot of a later term, and so lost what it had committed.

**The fix.** A snapshot is installed only if the log's hash leads back from it to the replica's own commit: [descent.md](descent.md).

**Tests.** `TestBugLateAppendAfterAProofConfirmsAWriteThatIsThenLost`.

**The cost.** See [descent.md](descent.md).
