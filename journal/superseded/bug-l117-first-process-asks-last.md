# L117: a displaced process that was in doubt could speak for a move

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was what remained of [L94](bug-l94-displaced-process-speaks-for-a-move.md). A tester of that fix found it by reading, and has not run the whole attack.

**How it would show.** B reboots and joins, but does not reach its arbiter. Its firm starts it on another machine. The second process asks the arbiter, and helps to confirm writes.
The first then reaches the arbiter, and its doubt ends too. A rogue has it certify a move on a fork, and the arbiter approves. Those writes are lost, as in [L116](bug-l116-displaced-process-asks-again.md).

**Cause.** The arbiter took the last process that had asked in doubt for the newest. Questions have no order: an empty disk asks before it has been shown the old numbers.

**Fix** (`internal/server/announcing.go`). Streams that have joined do have one. A doubt now lasts until the arbiter has [noted such a stream](bug-l128-displaced-process-in-a-later-roster.md), and no question makes it drop that note.

**Tests.** `TestArbiterNamesTheSecondProcessIfTheFirstAsksLater` shows the cause, and not the loss. `TestSecondProcessConfirmsNothingUntilTheArbiterHasNotedItsStream`.

**Cost.** After a reboot or a lost disk, confirmations begin up to a second later, and the arbiter must still be there once the replica has joined. If all three holders are founded again with no waiver, its old note can keep it from approving a move for `grace`.

**Attacked.** Another tester read it, and ran reboots, lost disks, images, backups and moves on real processes, but never two processes at once.
