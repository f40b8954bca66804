# L93: a disk came back with a move that its server had since gone without

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L50](bug-l50-a-withheld-move.md).

**How it showed.** Found by a tester of that fix, in a test. The rogue A keeps a move that B has certified. B starts on an empty directory, as when its volume is not mounted, and is refilled from A's other branch, with the leaver C. A write is confirmed.
B's first disk then comes back, while C is cut off for a few seconds. B told the arbiter that it still held the move, and that was approved. C erased the only copy of the write. No waiver was needed.

**Cause.** B could speak for a move before it had joined, and so before anybody could show it that its disk was old.

**Fix.** A replica that starts with a move's mark and no [stamp](doubts.md) speaks for that move only once it has committed something again (`internal/server/affirming.go`).
That takes the leaver's join grant, which an old disk does not get. Neither a crash nor `grace` ends the wait.

**Tests.** `TestDiskThatComesBackWithAMoveUndoesNoConfirmedWrite`. `TestOnlyAPowerCutMakesAMoveWaitForItsLeaver` holds the wait to its bounds.

**Cost.** A row. If a stayer's machine reboots between the mark and the approval, and the leaver is dead, the shard waits for that leaver or a waiver. So it already did after a reboot a moment earlier ([P14](bug-p14-crash-while-another-is-down.md)).

**Where it stops.** A first disk that still has its stamp is [L94](bug-l94-displaced-process-speaks-for-a-move.md).

**Attacked since,** in vain, but only by reading: for a commit that ends the wait with no grant of the leaver.
